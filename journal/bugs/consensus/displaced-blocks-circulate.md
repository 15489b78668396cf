# Three blocks of one witness circulated in the mesh

- **Symptom.** Seed 4000060 of `double-signing` passed, but took 354 s of CPU time, where the mean is 37 s. Its trace showed three blocks of one height and witness, which every node received and forwarded without end.
- **Cause.** A witness may have two pending blocks at a height, and a third displaces the oldest. The record that a block has been flooded lay in the pending block. So a displaced block arrived as a new one, displaced
  the next, and went to every link again. Blocks just above the cap are flooded but stay pending, so one voter could saturate all mesh links with three messages for as long as finality was k blocks behind.
- **Fix.** The parent counts the floods of each witness rank, up to the four blocks that a node takes from one witness unasked. An honest witness signs one child of a parent, so nothing else changes. That seed now takes 27 s.
- **Test.** `blocks_of_an_equivocating_witness_that_displace_each_other_above_the_cap_do_not_circulate`.
- **What the sweeps miss.** No property limits the traffic, so such a bug shows only in a seed's running time.
- **Not fixed.** Under version 4 every candidate is flooded, so over 32 producers with candidates on one parent could displace each other in the same way, until the parent has a child or their timestamps are 15 s old. This was found by reading, and not reproduced.
