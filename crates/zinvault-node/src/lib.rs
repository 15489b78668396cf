//! A Zinvault node: tasks, timers, sealing pool and node API.
