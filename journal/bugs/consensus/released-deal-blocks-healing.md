# A saved file beside a released deal was never healed

Found by a model tester of storage and repair, in the code.

- **Symptom.** Its damaged stripe was never rewritten.
- **Cause.** Only whole stripes were written, and no source has the released part.
- **Fix.** Each verified segment is written.
- **Test.** `saved_file_is_healed_in_a_stripe_with_a_released_deal`.
- **Cost.** A stripe that is written in part is checked by the next scan, not before the write.
