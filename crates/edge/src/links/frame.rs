//! What precedes each message on a link: four bytes, for its length and its label.

use std::io;

use super::hello::require;
use crate::driver::Priority;

/// The header of one message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct Header {
    pub length: u32,
    pub label: Label,
}

/// What decides how soon a message is handled.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    /// Whether the message carries batches rather than gossip.
    pub is_batches: bool,
    pub priority: Priority,
}

impl Header {
    /// Above anything that the core sends.
    pub const LENGTH_MAX: u32 = 12 << 20;
    /// No message: the dialler is still there.
    pub const HEARTBEAT: Self =
        Self { length: 0, label: Label { is_batches: false, priority: Priority::NONE } };
    /// No message: the dialler has none for now, and neither end need speak until it has.
    pub const REST: Self =
        Self { length: 0, label: Label { is_batches: true, priority: Priority::NONE } };
    const BATCHES: u32 = 1 << 31;
    /// Priority has the three bits below that one, and the length has the rest.
    const PRIORITY_SHIFT: u32 = 28;

    pub fn encode(self) -> u32 {
        let kind = if self.label.is_batches { Self::BATCHES } else { 0 };
        kind | u32::from(self.label.priority.0) << Self::PRIORITY_SHIFT | self.length
    }

    pub fn decode(word: u32) -> io::Result<Self> {
        let length = word % (1 << Self::PRIORITY_SHIFT);
        let priority = Priority(((word & !Self::BATCHES) >> Self::PRIORITY_SHIFT) as u8);
        require(length <= Self::LENGTH_MAX, "it announced a message that is too long")?;
        Ok(Self { length, label: Label { is_batches: word & Self::BATCHES != 0, priority } })
    }

    /// What a queued message is charged against a budget, so that tiny ones are bounded too.
    pub fn weight_bytes(self) -> u32 {
        self.length + 256
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_survives_the_wire_unless_its_message_is_too_long() {
        for (is_batches, priority) in
            [(false, Priority::FULL), (true, Priority::NONE), (true, Priority(3))]
        {
            let longest =
                Header { length: Header::LENGTH_MAX, label: Label { is_batches, priority } };
            assert_eq!(Header::decode(longest.encode()).unwrap(), longest);
            assert!(Header::decode(longest.encode() + 1).is_err());
        }
    }
}
