//! What is done when the guarantee has been passed: lost ledgers, forked writers, and totals that outlive their writes.

pub(super) mod comparison;
pub(super) mod doubts;
pub(super) mod notes;
pub(super) mod past;
pub(super) mod sealing;
pub(super) mod shortfalls;
pub(super) mod summary;
pub(super) mod summary_log;
pub(super) mod twins;
