# A resumed name could be paid for twice

Found by a model tester of the catalog fixes, in the code. It was not reproduced on a network.

- **Cause.** The spooled form of a write also supersedes the earlier guarded writes to its path, but the sent form does not. After a restart, the gateway did not recognize the entry in the receipt, and could send another.
- **Fix.** It also compares the forms without those ids.
- **Test.** `resumed_write_recognizes_its_entry_after_an_earlier_guarded_write`.
