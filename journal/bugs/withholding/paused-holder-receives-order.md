# A test's isolated holder received the order

Found in a run of the cluster tests on a loaded machine. The test was wrong, and the product right.

- **Symptom.** `account_withholds_its_own_deals_and_the_treasury_all` failed once, where it expects an isolated holder to go on serving a withheld file.
- **Cause.** The test paused that holder during `withhold`, but the command could still write the order to its socket. After the pause the holder produced a block with one
  record, and its chain store contained the order.
- **Fix.** The holder is killed during the command, and restarted inside the partition. The test waits until it serves the file, and then makes the same checks of the gateway.
