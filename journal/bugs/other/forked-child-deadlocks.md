# A forked Python process deadlocked when it dropped its parent's client

Found by a model tester of the Python package, in 1 of 1,394 forks.

- **Cause.** The child leaked the runtime, but dropped the client. That woke the client's tasks, which takes a lock of the runtime that a thread of the parent had held at the fork.
- **Fix.** The child leaks the client too.
- **Test.** `only_the_process_that_has_created_a_session_drops_its_client`.
