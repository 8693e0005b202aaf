//! Keeps the text of users, which is in rows, keys, names and errors, from commanding a terminal.

use std::io::{self, Write};

/// `text` with each control character spelt out as in JSON, which so stays the same JSON. Tabs and the ends of lines stay.
pub fn harmless(text: &str) -> String {
    let (mut shown, mut letters) = (String::with_capacity(text.len()), text.chars().peekable());
    while let Some(letter) = letters.next() {
        match letter {
            '\n' | '\t' => shown.push(letter),
            '\r' if letters.peek() == Some(&'\n') => shown.push(letter),
            _ if letter.is_control() => shown += &format!("\\u{:04x}", u32::from(letter)),
            _ => shown.push(letter),
        }
    }
    shown
}

/// Writes whole lines, each made [`harmless`].
pub struct HarmlessLines<W> {
    output: W,
    unfinished: Vec<u8>,
}

impl<W> HarmlessLines<W> {
    pub fn new(output: W) -> Self {
        Self { output, unfinished: Vec::new() }
    }
}

impl<W: Write> Write for HarmlessLines<W> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        for piece in bytes.split_inclusive(|&byte| byte == b'\n') {
            self.unfinished.extend(piece);
            if piece.ends_with(b"\n") {
                let line = std::mem::take(&mut self.unfinished);
                self.output.write_all(harmless(&String::from_utf8_lossy(&line)).as_bytes())?;
            }
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.output.flush()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_tabs_and_the_ends_of_lines_are_left_as_they_are() {
        let text = "é\x1b[2J\u{9b}\r\t\r\n";
        assert_eq!(harmless(text), "é\\u001b[2J\\u009b\\u000d\t\r\n");
        let mut lines = HarmlessLines::new(Vec::new());
        text.bytes().for_each(|byte| lines.write_all(&[byte]).unwrap());
        assert_eq!(lines.output, harmless(text).as_bytes());
    }
}
