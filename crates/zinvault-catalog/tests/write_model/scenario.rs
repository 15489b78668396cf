//! The inputs of one search: the writes, the faults, and the rule that is switched off.

pub type Path = u8;
pub type Content = u8;

pub const PATHS: [Path; 2] = [0, 1];
pub const MAX_WRITE_COUNT: usize = 4;

/// A request to a gateway, or a command.
#[derive(Debug, Clone, Copy)]
pub struct Write {
    pub process_index: usize,
    pub paths: &'static [Path],
    /// `None` deletes the paths.
    pub content: Option<Content>,
    /// The content that a conditional write expects.
    pub expected_content: Option<Option<Content>>,
    pub is_atomic: bool,
}

impl Write {
    pub const fn put(process_index: usize, content: Content) -> Self {
        Self { process_index, paths: &[0], content: Some(content), expected_content: None, is_atomic: false }
    }

    pub const fn delete(process_index: usize) -> Self {
        Self { content: None, ..Self::put(process_index, 0) }
    }

    /// A renewal writes the same content with a new deal, if the path still has it.
    pub const fn renew(process_index: usize, content: Content) -> Self {
        Self::put(process_index, content).with_condition(Some(content))
    }

    pub const fn with_condition(self, expected_content: Option<Content>) -> Self {
        Self { expected_content: Some(expected_content), ..self }
    }

    pub const fn with_paths(self, paths: &'static [Path]) -> Self {
        Self { paths, ..self }
    }

    pub fn is_conditional(&self) -> bool {
        self.expected_content.is_some()
    }
}

/// How often each fault may still occur. Every search also delays and reorders entries, and lets views lag.
#[derive(Debug, Clone, Copy, Default, Hash)]
pub struct Faults {
    pub kill_count: u8,
    /// A process resumes a write from the spool as it was at its acceptance, also if the write has ended since.
    pub resume_count: u8,
    /// A client gives up while its gateway keeps running.
    pub abort_count: u8,
    pub duplicate_count: u8,
    /// A recorded entry is released instead of saved.
    pub release_count: u8,
    pub outage_count: u8,
    pub checkpoint_count: u8,
    /// Much of a term passes. The parts that were stored before then expire one by one, in any order.
    pub epoch_count: u8,
}

/// A rule of the design.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rule {
    LiveWriteHasCondition,
    ResumedWriteKeepsCondition,
    RejectedLiveWriteRetries,
    AbortEndsRetries,
    RetryOmitsAppliedPaths,
    RetryNeedsKnownOutcome,
    WriteYieldsToItsSuccessor,
    WriteReplacesItsPredecessor,
    ConditionalWriteHasNoPredecessor,
    NoYieldToConditionalWrite,
    ResumedWriteNeverYields,
    RefusalNeedsCurrentView,
    UnchangedWriteHasEntry,
    AcknowledgementNeedsSavedEntry,
    ResumedWriteSavesEntryBeforeRefusal,
    ResumedWriteRenewsCondition,
    ConditionIsRecent,
    UnreachableLocationIsGap,
    ExpiredLocationIsGap,
    ExpiryIsNoError,
    CheckpointStopsAtUnreachableLocation,
    CheckpointOutlivesItsEntries,
}

#[derive(Debug, Clone, Default)]
pub struct Scenario {
    /// They begin in this order, at any times.
    pub writes: Vec<Write>,
    pub faults: Faults,
    /// Models the record of an entry apart from its save, two entries in one location, and this limit on locations.
    pub max_location_count: Option<usize>,
    /// Whether a writer can tell that another process's write began after its own.
    pub has_start_order: bool,
    pub disabled_rule: Option<Rule>,
}

impl Scenario {
    pub fn new(writes: &[Write], faults: Faults) -> Self {
        assert!(writes.len() <= MAX_WRITE_COUNT, "the scenario has {} writes", writes.len());
        Self { writes: writes.to_vec(), faults, ..Self::default() }
    }

    pub fn has_rule(&self, rule: Rule) -> bool {
        self.disabled_rule != Some(rule)
    }
}
