# A repeated upload misses damage beside another deal (open)

Found by a model tester of the client and gateway fixes.

- **Symptom.** With one bad bit in a deal's last copy, its file's upload stored nothing. The file was unreadable once another account withheld its own deal.
- **Cause, read from the code.** Segments come from either volume, and the audit of the deal's own copy is a sample.
- **Possible fix, not built.** Let a segment request name its volume.
- **Test.** None.
