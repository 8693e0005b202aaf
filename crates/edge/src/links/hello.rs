//! The first thing that each end of a link says: the protocol's version, a length, and a [`Greeting`].

use std::io;

use driftwood_protocol::{EdgeId, MemberRecord, PROTOCOL_VERSION};
use driftwood_wire::edge::Greeting;
use prost::Message;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};

use super::directory::{Directory, Restore};
use crate::cluster::ClusterFile;

/// Who an edge is. The version comes first, so that the rest may change.
#[derive(Clone, Copy)]
pub(crate) struct Hello {
    pub seat: EdgeId,
    cluster: u64,
}

/// What the other end has said of itself.
pub(super) struct Claims {
    pub seat: EdgeId,
    pub member: MemberRecord,
    pub restore: Restore,
    pub allows_rests: bool,
}

impl Hello {
    pub fn new(seat: EdgeId, file: &ClusterFile) -> Self {
        Self { seat, cluster: file.id }
    }

    /// Says hello and where this edge is, hears the other end's, and returns what that claims.
    pub(super) async fn exchange(
        &self,
        directory: &Directory,
        stream: &mut (impl AsyncRead + AsyncWrite + Unpin),
    ) -> io::Result<Claims> {
        let restore = directory.own_restore();
        let ours = Greeting {
            cluster: self.cluster,
            seat: self.seat.0.into(),
            tenure: directory.own.tenure,
            address: directory.own.peer.clone(),
            restoration: Some(restore.number),
            has_restored_data: restore.has_data,
            undone_restorations: restore.undone,
            allows_rests: true,
        };
        let ours = ours.encode_to_vec();
        let length = u16::try_from(ours.len()).map_err(io::Error::other)?;
        stream.write_all(&[&[PROTOCOL_VERSION][..], &length.to_be_bytes(), &ours].concat()).await?;
        stream.flush().await?;

        let version = stream.read_u8().await?;
        require(version == PROTOCOL_VERSION, "it runs another version of Driftwood")?;
        let mut theirs = vec![0; stream.read_u16().await?.into()];
        stream.read_exact(&mut theirs).await?;
        let Greeting {
            cluster,
            seat,
            tenure,
            address,
            restoration,
            has_restored_data,
            undone_restorations,
            allows_rests,
        } = Greeting::decode(&*theirs).map_err(io::Error::other)?;
        require(cluster == self.cluster, "it belongs to another cluster")?;
        let seat = EdgeId(seat.try_into().map_err(io::Error::other)?);
        // An earlier release names none, so no restore could fence it off.
        let too_old = "it runs a release of Driftwood from before c662031f; update it";
        let number = restoration.ok_or_else(|| io::Error::other(too_old))?;
        let restore = Restore { number, has_data: has_restored_data, undone: undone_restorations };
        let member = MemberRecord { tenure, peer: address, ..MemberRecord::default() };
        Ok(Claims { seat, member, restore, allows_rests })
    }
}

pub(super) fn require(holds: bool, otherwise: &str) -> io::Result<()> {
    if holds { Ok(()) } else { Err(io::Error::new(io::ErrorKind::InvalidData, otherwise)) }
}
