# An old gateway's upload outlasted the notice period (open)

Found by `names_standbys_and_parity_of_version_2_outlast_the_upgrade_and_three_holders`, on a busy machine.

- **Symptom.** Version 3 started before the old gateway's upload had ended.
- **Cause.** Probably the short notice of the dev profile. Three later runs passed.
- **Fix.** None attempted.
- **Test.** No deterministic one.
