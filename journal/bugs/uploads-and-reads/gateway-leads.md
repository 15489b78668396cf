# Three leads about the gateway that showed no bug

Model testers of the gateway saw each once. One run of 170 s tried them, with four operators, a term of 80 s, `auto_renew`, named uploads,
and 65 kills of the gateway.

- **A listing failed just after `devnet` had started.** Reproduced. `devnet` is ready before the first block is final, and no state can be proven until then. The answer is `503` with `Retry-After`, which is true.
- **A file got `404` briefly while killed gateways renewed it late.** Not reproduced. A renewal after the term's end would explain it.
- **An upload stayed pending.** Not reproduced: none was pending at the end.
