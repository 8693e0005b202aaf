//! The first thing that each end of a link says. Edges that differ in any of it must not talk.

use std::io;

use driftwood_protocol::{EdgeId, PROTOCOL_VERSION};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use crate::cluster::ClusterFile;

/// Who an edge is. The version comes first, so that the rest may change.
#[derive(Clone, Copy)]
pub(crate) struct Hello {
    pub seat: EdgeId,
    cluster: u64,
}

impl Hello {
    pub fn new(seat: EdgeId, file: &ClusterFile) -> Self {
        Self { seat, cluster: file.id }
    }

    /// Says hello, hears the other end's, and returns the seat that it claims.
    pub(super) async fn exchange(
        &self,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<EdgeId> {
        let cluster = self.cluster.to_be_bytes();
        let ours = [&[PROTOCOL_VERSION][..], &self.seat.0.to_be_bytes(), &cluster].concat();
        stream.write_all(&ours).await?;
        stream.flush().await?;

        let version = stream.read_u8().await?;
        require(version == PROTOCOL_VERSION, "it runs another version of Driftwood")?;
        let seat = EdgeId(stream.read_u16().await?);
        require(stream.read_u64().await? == self.cluster, "it belongs to another cluster")?;
        Ok(seat)
    }
}

pub(super) fn require(holds: bool, otherwise: &str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, otherwise)) }
}
