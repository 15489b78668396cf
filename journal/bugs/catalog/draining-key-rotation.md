# A draining operator could not replace a stolen key

A model's review found that `rotate-keys` is refused after `exit`, although the node still votes and is
audited. All of an owner's records shared one check for active membership. Protocol version 4 allows a rotation until unbonding.

Test: `draining_operator_rotates_its_keys`.
