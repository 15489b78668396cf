# A search by file id ended at 1,000 paths

A model tester of the gateway got one page without a cursor for 1,100 copies. That search ignored `limit` and `cursor`, which
it now shares with the search by words.

Test: `check_search_by_file_id_has_pages`.
Cost: none.
