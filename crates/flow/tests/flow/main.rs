//! Flow, checked through its public interface.

mod counter_keys;
mod edits;
mod large_updates;
mod lasp_failures;
mod merged_context;
mod metadata;
mod oracle;
mod pinecrest;
mod random_graphs;
mod reads;
mod scene;
mod shrunk;
mod starting_late;
mod upgrades;
mod why;
