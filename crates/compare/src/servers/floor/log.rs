//! The floor's log: appends, with one `fdatasync` for all that wait.
//!
//! Cost: the file is written once in advance and then reused as a ring, as a database reuses its
//! write-ahead log, so a commit has no metadata to sync.

use std::{
    fs::File,
    io::{self, Write},
    os::unix::fs::FileExt,
    path::Path,
    thread,
    time::Duration,
};

use tokio::sync::{mpsc, oneshot};

pub const RECORD_BYTES_MAX: usize = 4 << 20;
const RING_BYTES: usize = 16 << 20;
const WAITING_MAX: usize = 4096;
/// A phone may wait 250 ms, so a commit can afford to wait for company.
const COMMIT_GAP: Duration = Duration::from_millis(20);

/// A record with its length in front, and whom to tell when it is on disk.
type Append = (Vec<u8>, oneshot::Sender<()>);

pub struct Log(mpsc::Sender<Append>);

impl Log {
    pub fn create(path: &Path) -> io::Result<Self> {
        let mut file = File::create(path)?;
        file.write_all(&vec![0; RING_BYTES])?;
        file.sync_all()?;
        let (appends, waiting) = mpsc::channel(WAITING_MAX);
        thread::spawn(move || commit_groups(&file, waiting));
        Ok(Self(appends))
    }

    /// Returns once the record is on disk.
    pub async fn append(&self, record: &[u8]) -> io::Result<()> {
        let framed = [&(record.len() as u32).to_be_bytes(), record].concat();
        let (tell, told) = oneshot::channel();
        self.0.send((framed, tell)).await.map_err(io::Error::other)?;
        told.await.map_err(io::Error::other)
    }
}

fn commit_groups(file: &File, mut waiting: mpsc::Receiver<Append>) -> io::Result<()> {
    let (mut group, mut bytes, mut offset) = (Vec::new(), Vec::new(), 0);
    while waiting.blocking_recv_many(&mut group, WAITING_MAX) > 0 {
        bytes.clear();
        group.iter().for_each(|(record, _)| bytes.extend_from_slice(record));
        if offset + bytes.len() > RING_BYTES {
            offset = 0;
        }
        file.write_all_at(&bytes, offset as u64)?;
        file.sync_data()?;
        offset += bytes.len();
        group.drain(..).for_each(|(_, tell)| _ = tell.send(()));
        thread::sleep(COMMIT_GAP);
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn records_are_in_the_file_when_their_appends_return() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let log = Log::create(file.path()).unwrap();
        log.append(b"one").await.unwrap();
        tokio::try_join!(log.append(b"two"), log.append(b"three")).unwrap();
        let written = std::fs::read(file.path()).unwrap();
        assert!(written.starts_with(b"\0\0\0\x03one\0\0\0\x03two\0\0\0\x05three"));
    }
}
