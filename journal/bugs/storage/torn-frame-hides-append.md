# An append completed a torn frame, which then hid it

The test that tears a log at every length failed once. Its file name is random, and so is the first byte of each frame's marker. The log lacked only the last byte of a
frame, and the next append began with that byte. The torn record became valid, and the reader preferred it to the new record with the same index, which had been synced.

That case has odds of 1 in 256 at one length. A likelier one needs no chance: an append starts after the content of the last readable record, and the hole before it reads as
zeros. That completes any torn frame whose payload ends with zeros, as encoded integers do.

Letting the later of two records win does not help, since the reader skips the completed record's content, where the new frames lie. Truncation would destroy what only seems torn
after a read error. So the first append inverts the marker of the one frame that ends after the file does. The format is unchanged.
