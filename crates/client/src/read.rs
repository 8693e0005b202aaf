//! Pages and thresholds.

use std::time::{Duration, Instant};

use crate::{
    Client, Error,
    api::{
        Condition, ErrorCode, JsonKey, JsonRow, Page, QueryReply, QueryRequest, ReadRequest,
        ThresholdRequest, Why, WhyRequest,
    },
    endpoint::SILENCE_MAX,
};

impl Client {
    /// One page, no older than anything that this client has read or written. The client brings its
    /// own token, in place of the request's.
    ///
    /// A counter is at least the total that each write's edge showed just after it. Adds made at
    /// different edges, as after a failover, may not add up yet: without faults they do within 5 s.
    pub fn read(&mut self, request: &ReadRequest) -> Result<Page, Error> {
        let page: Page = self.retrying(|client| {
            let token = client.tokens.for_read(&client.endpoint)?;
            let page: Page =
                client.endpoint.post("/v1/read", &ReadRequest { token, ..request.clone() })?;
            client.check_current(page.current).map(|()| page)
        })?;
        self.tokens.replace(&self.endpoint, page.token.clone());
        Ok(page)
    }

    /// The answer to one `SELECT`. It is as recent as a [read](Self::read).
    pub fn query(&mut self, request: &QueryRequest) -> Result<QueryReply, Error> {
        let reply = self.retrying(|client| {
            let token = client.tokens.for_read(&client.endpoint)?;
            let reply: QueryReply =
                client.endpoint.post("/v1/query", &QueryRequest { token, ..request.clone() })?;
            client.check_current(reply.current).map(|()| reply)
        })?;
        self.tokens.replace(&self.endpoint, reply.token.clone());
        Ok(reply)
    }

    fn check_current(&self, is_current: bool) -> Result<(), Error> {
        if self.insists_on_current && !is_current {
            let message = "this edge may lack recent writes; try again, or at another".into();
            return Err(Error::Refused { code: ErrorCode::CatchingUp, message });
        }
        Ok(())
    }

    /// That page and all that follow, each read when it is asked for. They are not one snapshot:
    /// a later page may reflect later writes.
    pub fn pages(&mut self, request: ReadRequest) -> impl Iterator<Item = Result<Page, Error>> {
        let mut next = Some(request);
        std::iter::from_fn(move || {
            let request = next.take()?;
            Some(self.read(&request).inspect(|page| {
                next = page.next.clone().map(|after| ReadRequest { after: Some(after), ..request });
            }))
        })
    }

    /// Why `view` has rows that start with `key`, or has none. The caller must be allowed to read
    /// the view's inputs too.
    pub fn why(&mut self, view: &str, key: JsonKey) -> Result<Why, Error> {
        self.why_for(None, view, key)
    }

    /// The same, but an operator may ask as for a token with other `claims`.
    pub fn why_for(
        &mut self,
        claims: Option<JsonRow>,
        view: &str,
        key: JsonKey,
    ) -> Result<Why, Error> {
        self.retrying(|client| {
            let token = client.tokens.for_read(&client.endpoint)?;
            let request =
                WhyRequest { view: view.into(), key: key.clone(), token, claims: claims.clone() };
            client.endpoint.post("/v1/why", &request)
        })
    }

    /// The key's row once it meets `until`, or `None` if it does not within `timeout`. It is no
    /// older than anything that this client has read or written.
    pub fn wait_until(
        &mut self,
        variable: &str,
        key: JsonKey,
        until: Condition,
        timeout: Duration,
    ) -> Result<Option<Page>, Error> {
        self.wait_until_in(None, variable, key, until, timeout)
    }

    /// The same, but the condition may be on another `column` of a view than its last.
    pub fn wait_until_in(
        &mut self,
        column: Option<String>,
        variable: &str,
        key: JsonKey,
        until: Condition,
        timeout: Duration,
    ) -> Result<Option<Page>, Error> {
        let started = Instant::now();
        let mut request =
            ThresholdRequest { variable: variable.into(), key, column, until, timeout_ms: None };
        loop {
            // In short waits, so that an edge that has gone silent is noticed.
            let wait = timeout.saturating_sub(started.elapsed()).min(SILENCE_MAX / 2);
            request.timeout_ms = Some((wait.as_millis() as u32).max(1));
            match self.retrying(|client| client.endpoint.post::<Page>("/v1/threshold", &request)) {
                Ok(page) => {
                    let is_first = !self.has_read_tokens();
                    self.tokens.add(&self.endpoint, page.token.clone());
                    if is_first {
                        return Ok(Some(page));
                    }
                    // A wait brings no token. The condition holds of any later row too.
                    let ThresholdRequest { variable: relation, key, .. } = request;
                    let later = self.read(&ReadRequest { relation, key, ..Default::default() })?;
                    // A counter that was never written has a row only in a wait's page.
                    return Ok(Some(if later.rows.is_empty() {
                        Page { rows: page.rows, ..later }
                    } else {
                        later
                    }));
                }
                Err(Error::Refused { code: ErrorCode::NotReached, .. })
                    if started.elapsed() < timeout => {}
                Err(Error::Refused { code: ErrorCode::NotReached, .. }) => return Ok(None),
                Err(error) => return Err(error),
            }
        }
    }
}
