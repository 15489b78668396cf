# A stalled `aws-chunked` upload kept its buffer

Found by a model while it fixed [stalled plain uploads](slow-uploads-lock-out-others.md).

- **Symptom.** Such uploads could hold an account's whole share of the receive buffers.
- **Cause.** `s3s` passes on no part of an incomplete chunk, and the reservation for that chunk never shrank.
- **Fix.** A waiting body reserves only what it holds. One that holds over 32 KiB and gets under 4 KiB in 5 s ends with
  `SlowDown`, but only if its account could not start another upload.
- **Tests.** `body_that_stalls_between_chunks_keeps_no_buffer`, `body_that_stalls_in_a_chunk_ends_only_if_its_account_has_no_buffer_left`.
- **Cost.** The client of such an upload must send it again.
