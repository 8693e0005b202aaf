//! The login of a replication connection.

use postgres::{config, fallible_iterator::FallibleIterator};
use postgres_protocol::{
    authentication::{
        md5_hash,
        sasl::{ChannelBinding, SCRAM_SHA_256, SCRAM_SHA_256_PLUS, ScramSha256},
    },
    message::{backend::Message, frontend},
};
use tokio_postgres::Config;

use super::{Replication, ReplicationError, Result};

const UNBOUND: ReplicationError =
    ReplicationError::Unsuited("the server does not use channel binding");
const UNSUPPORTED: ReplicationError =
    ReplicationError::Unsuited("the server asks for a kind of login that is not supported");

impl Replication {
    pub(super) async fn log_in(
        &mut self,
        config: &Config,
        certificate_hash: Option<Vec<u8>>,
    ) -> Result<()> {
        let parameters = [
            ("replication", Some("database")),
            ("client_encoding", Some("UTF8")),
            ("user", config.get_user()),
            ("database", config.get_dbname()),
            ("options", config.get_options()),
            ("application_name", config.get_application_name()),
        ];
        let parameters = Vec::from_iter(parameters.iter().filter_map(|it| Some((it.0, it.1?))));
        self.outgoing.write(|out| frontend::startup_message(parameters, out)).await?;

        let password = config.get_password().unwrap_or_default();
        let wish = config.get_channel_binding();
        let must_bind = wish == config::ChannelBinding::Require;
        match self.incoming.message().await? {
            Message::AuthenticationSasl(offer) => {
                let server_binds = offer.mechanisms().any(|it| Ok(it == SCRAM_SHA_256_PLUS))?;
                let hash = certificate_hash.filter(|_| wish != config::ChannelBinding::Disable);
                let (mechanism, binding) = match hash {
                    Some(hash) if server_binds => {
                        (SCRAM_SHA_256_PLUS, ChannelBinding::tls_server_end_point(hash))
                    }
                    _ if must_bind => return Err(UNBOUND),
                    Some(_) => (SCRAM_SHA_256, ChannelBinding::unrequested()),
                    None => (SCRAM_SHA_256, ChannelBinding::unsupported()),
                };
                self.exchange_proofs(mechanism, ScramSha256::new(password, binding)).await
            }
            _ if must_bind => Err(UNBOUND),
            Message::AuthenticationOk => Ok(()),
            Message::AuthenticationCleartextPassword => {
                self.outgoing.write(|out| frontend::password_message(password, out)).await
            }
            Message::AuthenticationMd5Password(request) => {
                let user = config.get_user().unwrap_or_default();
                let hash = md5_hash(user.as_bytes(), password, request.salt());
                self.outgoing.write(|out| frontend::password_message(hash.as_bytes(), out)).await
            }
            _ => Err(UNSUPPORTED),
        }
    }

    async fn exchange_proofs(&mut self, mechanism: &str, mut scram: ScramSha256) -> Result<()> {
        let Self { incoming, outgoing } = self;
        outgoing
            .write(|out| frontend::sasl_initial_response(mechanism, scram.message(), out))
            .await?;
        let Message::AuthenticationSaslContinue(challenge) = incoming.message().await? else {
            return Err(UNSUPPORTED);
        };
        scram.update(challenge.data())?;
        outgoing.write(|out| frontend::sasl_response(scram.message(), out)).await?;
        let Message::AuthenticationSaslFinal(proof) = incoming.message().await? else {
            return Err(UNSUPPORTED);
        };
        Ok(scram.finish(proof.data())?)
    }
}
