# Other local users could read a gateway's unpublished names

A model tester of withholding and limits found keys and metadata in `spool` and `multipart`, with the default modes. Each start
now sets these directories and `failures` to mode 700, which also covers the files of earlier releases.

Test: `directories_with_unpublished_names_are_private`.
Cost: a backup must run as the gateway's user.
