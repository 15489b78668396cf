# Names that are not UTF-8 replaced each other

A model tester of the gateway uploaded `M%FCller.pdf` and `M%F6ller.pdf`, and got one path. The query parser replaced invalid
bytes with U+FFFD. Such a query now gets 400, as in the S3 API.

Test: `name_that_is_not_utf8_is_refused`.
Cost: none.
