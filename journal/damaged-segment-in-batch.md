# One damaged segment fails a whole request, and stops healing

A model tester of storage and repair suspected three losses from the code. Each then showed in a test.

| how it showed | cause | fix |
| --- | --- | --- |
| Two holders had different damaged files, and neither could supply any file of that MiB | Small files share a request, which fails as a whole | A refused request is repeated in eight parts |
| A copy stayed damaged after the first file that no source could read | Healing ended at the first error | It goes on with the next segment and outboard |
| A saved file beside a released deal was never healed | Only whole stripes were written, and no source has the released part | Each verified segment is written |

Tests: `transfer::tests` and `audit::healing::tests` in `zinvault-node`.

Cost: up to four further rounds of requests before an error. A stripe that is written in part is checked by the next scan, not before the write.
