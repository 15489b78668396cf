# A gateway configuration in UTF-16 was stored publicly

A model tester of withholding and limits stored a UTF-16 `gateway.toml`, with its tokens. The configuration reader accepts
UTF-16, but the check for secrets decoded only UTF-8. Both now call `decode_text`.

Test: `configuration_is_refused_in_every_encoding_that_a_gateway_reads`. Cost: an upload of up to 64 KiB that is not UTF-8 is decoded once.
