# A file in over 1,024 volumes hid some accounts' deals

A model tester of storage and repair let 1,120 accounts store the same bytes. Some got 404 for their receipts and paid again.

An index cut its list to the newest and oldest volumes without saying so. A full list now makes a search for one account
fetch pages from `/rpc/v1/lookup-page`. A search for any account is marked as truncated instead, and its history says so.

The cost is one query for each volume that has the file, which is minutes for a file in all 40,000. An index by account
would avoid that, but needs a new format and a backfill of every deal. Nodes of earlier releases lack the route: the
receipt then gets 503, and an upload waits 15 minutes as it does for unreachable holders.

Tests: `deal_beyond_a_full_list_of_volumes_is_found_and_not_paid_again`, `page_lists_the_volumes_below_its_bound`.
