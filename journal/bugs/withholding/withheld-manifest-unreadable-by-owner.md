# An account could not read a manifest that it had withheld

A model tester of withholding withheld a published manifest, and then its catalog's head. With an empty cache, `restore`, `ls` and
`get` failed for files that were not withheld.

Catalog files were read without the account's key. They are now read as their owner.

Test: `owner_restores_from_its_withheld_manifest`.
