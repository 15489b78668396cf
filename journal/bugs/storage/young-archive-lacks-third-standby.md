# A young archive had no third standby

Known since the [third standby](../../decisions/third-standby.md) was added. If 60 of 600 operators were destroyed at the peak, an archive with under about 16 TB in parity
groups lost a file with a chance of up to 1.4% instead of 0.2% (calculated).

- **Cause.** A volume got the third standby only if the archive stayed under 3.6 stored bytes for each byte. A young archive is above that anyway, and its disks are nearly empty.
- **Fix.** From 50 operators on, every new volume gets one. In a smaller network a tenth of the operators cannot have five copies, so the old rule stays.
- **Test.** `first_file_of_an_archive_outlasts_the_loss_of_a_tenth_of_fifty_operators` in `zinvault-ledger`.
- **Cost.** Such an archive stores six bytes instead of five for each byte that parity does not cover yet: 1.5 TiB more at the peak, or 2.5 GiB for each
  operator (calculated). Its uploads take a fifth more sealing and traffic. Volumes that were opened earlier keep two standbys.
  `young_archive_of_fifty_operators_stores_at_most_five_times_its_size` is expected to fail.
