# The first receipt expired despite `auto_renew`

Found by a model tester of the command-line client.

- **Symptom.** With a nightly `put`, the filing date moved by over a term.
- **Cause.** The `put` renewed the file, so no renewal copied the first receipt out of an old catalog file.
- **Fix.** That catalog file is itself renewed while any listed file outlives it.
- **Test.** `catalog_files_that_a_listed_file_outlives_are_announced_renewed_and_charged`.
- **Cost.** See `lower-retention-loses-catalog.md`.
