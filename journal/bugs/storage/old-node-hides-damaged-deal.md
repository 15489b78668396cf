# One node of an earlier release hid a damaged deal

Found by a model tester of the client's fixes.

- **Symptom.** During an upgrade, a repeated upload of a damaged file stored nothing if another account had the same bytes.
- **Cause.** The [read-back](reupload-misses-damage-beside-other-deal.md) sent the old request to any node without the new route, which then read the other deal.
- **Fix.** If another volume has a deal for the file and an upgraded node has a copy of this one, only upgraded nodes count.
- **Rejected.** Never asking earlier releases would charge again for intact files. A deal whose holders all run one is [still affected](old-holders-hide-damaged-chunk.md).
- **Test.** `earlier_release_does_not_hide_damage_with_the_bytes_of_another_deal`.
- **Cost.** Such a file is stored again if its only intact copies are on nodes of earlier releases.
