//! Numbers of seven bits a byte, as postcard writes them, and a reader that checks every bound.

use crate::download::DownloadError::{self, Malformed};

#[inline]
pub(super) fn put(out: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        out.push(number as u8 | 0x80);
        number >>= 7;
    }
    out.push(number as u8);
}

/// Where the parts of a record come from: plain bytes, or a block.
pub(super) trait Source<'a> {
    fn varint(&mut self) -> Result<u64, DownloadError>;

    fn take(&mut self, length: u64) -> Result<&'a [u8], DownloadError>;

    /// Eight bytes, least significant first.
    fn fixed(&mut self) -> Result<u64, DownloadError> {
        Ok(u64::from_le_bytes(*self.take(8)?.first_chunk().ok_or(Malformed)?))
    }
}

/// The bytes that have not been read yet.
#[derive(Clone, Copy, Debug, Hash)]
pub(super) struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn byte(&mut self) -> Result<u8, DownloadError> {
        self.0.split_off_first().copied().ok_or(Malformed)
    }

    pub fn postcard<T: serde::Deserialize<'a>>(&mut self) -> Result<T, DownloadError> {
        let (value, rest) = postcard::take_from_bytes(self.0).map_err(|_| Malformed)?;
        self.0 = rest;
        Ok(value)
    }
}

impl<'a> Source<'a> for Reader<'a> {
    #[inline]
    fn varint(&mut self) -> Result<u64, DownloadError> {
        let mut number = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.byte()?;
            number |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(number);
            }
        }
        Err(Malformed)
    }

    #[inline]
    fn take(&mut self, length: u64) -> Result<&'a [u8], DownloadError> {
        self.0.split_off(..usize::try_from(length).map_err(|_| Malformed)?).ok_or(Malformed)
    }
}
