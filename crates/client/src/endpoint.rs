//! One attempt at one edge: JSON over HTTPS, trusting only the cluster's CA.

use std::{io::Read, time::Duration};

use driftwood_api::ENDORSEMENT_HEADER;
use driftwood_dial::{Names, PROXY_VARIABLE, proxy_from_environment, trusting, tunnel};
use serde::{Serialize, de::DeserializeOwned};
use ureq::{
    Agent, Body,
    http::{Response, StatusCode, header::AUTHORIZATION},
};

use crate::{
    Error, Profile,
    api::{ErrorBody, ErrorCode},
};

/// An edge ends a page at 4 MB of values, which JSON can make several times larger.
pub(crate) const REPLY_BYTES_MAX: u64 = 256 << 20;
const CONNECT_TIME_MAX: Duration = Duration::from_secs(3);
/// An edge answers within two seconds unless it is working through a bulk write.
pub(crate) const SILENCE_MAX: Duration = Duration::from_secs(8);
/// An idle stream is sent a comment every 15 s.
const STREAM_SILENCE_MAX: Duration = Duration::from_secs(35);

/// One edge, and who is calling it. The connection is made when needed, and kept.
#[derive(Clone)]
pub(crate) struct Endpoint {
    pub url: String,
    agent: Agent,
    authorization: String,
    /// Sent with each POST.
    pub endorsement: Option<String>,
}

impl Endpoint {
    pub fn new(profile: &Profile, seat: usize) -> Result<Self, Error> {
        let url = profile.edges.get(seat).ok_or_else(|| {
            let count = profile.edges.len();
            Error::Profile(format!("there is no edge {seat}: the profile lists {count}, from 0"))
        })?;
        if url.is_empty() {
            return Err(Error::Profile(format!("edge {seat} has retired; use another")));
        }
        let tls = trusting(&profile.ca).ok_or_else(|| {
            Error::Profile("the profile's `ca` is no certificate; give the text of ca.pem".into())
        })?;
        let proxy = proxy_from_environment().as_deref().map(tunnel).transpose();
        let proxy =
            proxy.map_err(|advice| Error::Profile(format!("{PROXY_VARIABLE}: {advice}")))?;
        let config = Agent::config_builder()
            .tls_config(tls)
            .https_only(true)
            .http_status_as_error(false)
            .max_redirects(0)
            .proxy(proxy)
            .timeout_connect(Some(CONNECT_TIME_MAX))
            .timeout_per_write(Some(SILENCE_MAX))
            .timeout_per_read(Some(SILENCE_MAX));
        Ok(Self {
            url: url.trim_end_matches('/').into(),
            agent: Names::shared().agent(config.build()),
            authorization: format!("Bearer {}", profile.token),
            endorsement: None,
        })
    }

    pub fn get<Reply: DeserializeOwned>(&self, path: &str) -> Result<Reply, Error> {
        let request = self.agent.get(format!("{}{path}", self.url));
        self.parse(self.accept(request.header(AUTHORIZATION, &self.authorization).call())?)
    }

    pub fn post<Reply: DeserializeOwned>(
        &self,
        path: &str,
        body: &impl Serialize,
    ) -> Result<Reply, Error> {
        let request = self.agent.post(format!("{}{path}", self.url));
        let mut request =
            request.header(AUTHORIZATION, &self.authorization).content_type("application/json");
        if let Some(endorsement) = &self.endorsement {
            request = request.header(ENDORSEMENT_HEADER, endorsement);
        }
        let body = serde_json::to_vec(body).expect("requests are plain data");
        self.parse(self.accept(request.send(body))?)
    }

    /// A request and a reply that are not JSON.
    pub fn post_bytes(&self, path: &str, body: &[u8]) -> Result<Vec<u8>, Error> {
        let request = self.agent.post(format!("{}{path}", self.url));
        let request = request.header(AUTHORIZATION, &self.authorization);
        self.read(self.accept(request.content_type("application/octet-stream").send(body))?)
    }

    /// A reply that has no end.
    pub fn stream(
        &self,
        path: &str,
        query: Vec<(&str, &str)>,
    ) -> Result<Box<dyn Read + Send>, Error> {
        let request = self.agent.get(format!("{}{path}", self.url)).query_pairs(query);
        let request = request.config().timeout_per_read(Some(STREAM_SILENCE_MAX)).build();
        let body = self.accept(request.header(AUTHORIZATION, &self.authorization).call())?;
        Ok(Box::new(body.into_reader()))
    }

    pub fn unreachable(&self, cause: impl ToString) -> Error {
        Names::shared().note_failure_at(&self.url);
        let cause = cause.to_string().trim_start_matches("io: ").into();
        Error::Unreachable { edge: self.url.clone(), cause }
    }

    fn accept(&self, response: Result<Response<Body>, ureq::Error>) -> Result<Body, Error> {
        let (head, body) = response.map_err(|cause| self.unreachable(cause))?.into_parts();
        if head.status.is_success() {
            return Ok(body);
        }
        // A proxy in between has errors of its own.
        Err(match self.parse::<ErrorBody>(body) {
            Ok(error) => error.into(),
            Err(_) if head.status == StatusCode::PAYLOAD_TOO_LARGE => Error::Refused {
                code: ErrorCode::TooLarge,
                message: format!(
                    "a proxy at {} takes no request this large; send less at once, or raise its limit",
                    self.url
                ),
            },
            Err(_) => {
                self.unreachable(format!("{}, from something that is not an edge", head.status))
            }
        })
    }

    fn parse<Reply: DeserializeOwned>(&self, body: Body) -> Result<Reply, Error> {
        serde_json::from_slice(&self.read(body)?).map_err(|cause| self.unreachable(cause))
    }

    fn read(&self, body: Body) -> Result<Vec<u8>, Error> {
        let bytes = body.into_with_config().limit(REPLY_BYTES_MAX).read_to_vec();
        bytes.map_err(|cause| self.unreachable(cause))
    }
}

impl From<ErrorBody> for Error {
    fn from(ErrorBody { error }: ErrorBody) -> Self {
        Self::Refused { code: error.code, message: error.message }
    }
}
