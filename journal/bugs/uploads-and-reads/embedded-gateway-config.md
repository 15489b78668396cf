# A gateway configuration above 64 KiB or inside an archive was stored publicly

A model tester of withholding and limits read that only whole files of up to 64 KiB were parsed. The scanner now also looks
around each `key_file` for the TOML of an account: its header, `token` and `key_file` within 4 KiB, in UTF-8 or UTF-16. The
manual's example is exempt. Compressed data is still not inspected.

Tests: `long_configuration_is_refused`, `configuration_is_found_inside_other_content`.
Cost: two more substring searches of each upload.
