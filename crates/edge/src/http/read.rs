//! Reading a key or a page. The core's thread only picks the rows; the JSON is made here.

use axum::{
    Extension, Json,
    body::Body,
    extract::{Path, RawQuery, State, rejection::PathRejection},
    response::{IntoResponse, Response},
};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use driftwood_flow::{Bookmark, Claims, Key, RelationId, Row};
use driftwood_protocol::{Caller, ReadToken, Request};
use serde::Deserialize;

use super::{
    Pinned, Shared,
    auth::claims_asked_for,
    body::{self, SMALL_BYTES},
    search::Search,
};
use crate::{
    api::{
        JsonKey, Page, ReadRequest, ReadTokenReply, ReadTokenRequest, key_from_json, row_to_json,
        value_from_text,
    },
    driver::{Committed, weight_bytes},
    failure::Failure,
};

const ROWS_DEFAULT: u32 = 1000;
const ROWS_MAX: u32 = 100_000;
const SCOPES_MAX: usize = 64;
/// A page ends early once its rows weigh this much.
const PAGE_BYTES: usize = 4 << 20;
/// And once a search has passed over this many rows, which takes a few milliseconds.
const PASSED_OVER_MAX: usize = 20_000;
/// Or over rows that weigh this much.
const PASSED_OVER_BYTES_MAX: usize = 16 << 20;

/// Which rows to pick.
pub(super) struct Selection {
    pub relation: RelationId,
    pub claims: Claims,
    pub prefix: Key,
    pub search: Search,
    pub after: Option<Bookmark>,
    pub limit: usize,
    /// The client's token, for which the new one must stand too.
    pub reached: Option<ReadToken>,
}

/// A page, before it is JSON.
pub(super) struct Picked {
    relation: RelationId,
    pub rows: Vec<Row>,
    total: u64,
    next: Option<Bookmark>,
    token: ReadToken,
    is_stale: bool,
    is_current: bool,
    misses_edges: bool,
}

/// Read a key or a page
#[utoipa::path(
    post, path = "/v1/read", tag = "read", request_body = ReadRequest,
    responses((status = OK, description = "The rows", body = Page)),
)]
pub(super) async fn read(
    State(mut service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Response, Failure> {
    let (request, _charge): (ReadRequest, _) = service.receive_json(body, SMALL_BYTES).await?;
    let reached = service.reach(request.token.clone()).await?;
    service.read(&caller, request, reached).await
}

#[derive(Deserialize, utoipa::IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ReadQuery {
    /// One column of the key, without quotes. Repeat it for each further column.
    #[serde(default)]
    key: Vec<String>,
    /// Only rows that match each of these words: a test such as `cap>=100`, or part of any column.
    search: Option<String>,
    /// The `next` of the page before.
    after: Option<String>,
    /// The most rows to give: 1,000 unless set.
    #[param(minimum = 1, maximum = 100_000)]
    limit: Option<u32>,
    /// A read token.
    token: Option<String>,
    /// Answer even while catching up.
    #[serde(default)]
    stale: bool,
}

/// Read a key or a page, by URL
///
/// The same as `POST /v1/read`.
#[utoipa::path(
    get, path = "/v1/relations/{name}", tag = "read",
    params(("name" = String, Path, description = "A variable or a view"), ReadQuery),
    responses((status = OK, description = "The rows", body = Page)),
)]
pub(super) async fn read_by_url(
    State(mut service): Shared,
    Extension(caller): Extension<Caller>,
    name: Result<Path<String>, PathRejection>,
    RawQuery(query): RawQuery,
) -> Result<Response, Failure> {
    let relation = body::name(name)?;
    let ReadQuery { key, search, after, limit, token, stale } = body::query(query)?;
    let reached = service.reach(token.clone()).await?;
    let mut columns = service.app[service.find(&relation)?].columns.iter();
    let typed = |text: String| match columns.next() {
        Some(column) => value_from_text(column.ty, &text),
        None => text.into(),
    };
    let key = key.into_iter().map(typed).collect();
    service
        .read(
            &caller,
            ReadRequest { relation, key, search, after, limit, token, stale, claims: None },
            reached,
        )
        .await
}

/// Get a read token
///
/// Every read and write gives one too. This one stands for several reads at once, and moves no rows.
#[utoipa::path(
    post, path = "/v1/read-token", tag = "read", request_body = ReadTokenRequest,
    responses((status = OK, description = "The token", body = ReadTokenReply)),
)]
pub(super) async fn read_token(
    State(mut service): Shared,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Result<Json<ReadTokenReply>, Failure> {
    let (ReadTokenRequest { reads, token, also }, _charge) =
        service.receive_json(body, SMALL_BYTES).await?;
    if reads.len() > SCOPES_MAX {
        return Err(Failure::invalid(format!("`reads` may have {SCOPES_MAX} entries")));
    }
    let mut token = service.reach(token).await?.unwrap_or_default();
    let also = service.reach(also).await?;
    if also.as_ref().is_some_and(|also| token.add_up(also)) {
        service.reach_opened(&token).await?;
    }
    let scopes = reads.iter().map(|read| service.scope(&caller, &read.relation, &read.key));
    let scopes = scopes.collect::<Result<Vec<_>, _>>()?;
    let app = service.app.clone();
    let token = service.inbox.read(move |committed| {
        committed.check_stale(false)?;
        if let Some(also) = &also {
            token = committed.join_read_tokens(token, also);
        }
        for (relation, key) in &scopes {
            committed.check_current(&app, *relation, &caller.role)?;
            token = committed.read_token(Some(&token), *relation, key);
        }
        Ok(token)
    });
    Ok(Json(ReadTokenReply { token: service.keyring.keys().cipher.read_token(&token.await?) }))
}

impl Pinned {
    /// Waits until this edge holds all that the client's token stands for, and takes the application
    /// as it then is. So call this before any name is looked up.
    pub(super) async fn reach(
        &mut self,
        token: Option<String>,
    ) -> Result<Option<ReadToken>, Failure> {
        let Some(text) = token else { return Ok(None) };
        let token = self.keyring.keys().cipher.open_read_token(&text);
        // The key that it lacks may open a good token.
        let token = token.or_else(|invalid| self.check_seal_key().and(Err(invalid)))?;
        self.reach_opened(&token).await?;
        Ok(Some(token))
    }

    async fn reach_opened(&mut self, token: &ReadToken) -> Result<(), Failure> {
        let reach = || self.inbox.request(Request::Reach(token.clone()));
        // A failed commit ends every open request, but the core that is opened next serves reads.
        match reach().await {
            Err(failure) if failure.is_of_disk() => reach().await?,
            outcome => outcome?,
        };
        self.check_token()?;
        *self = self.refreshed();
        Ok(())
    }

    pub(super) fn scope(
        &self,
        caller: &Caller,
        name: &str,
        key: &JsonKey,
    ) -> Result<(RelationId, Key), Failure> {
        let relation = self.find_readable(caller, name)?;
        Ok((relation, key_from_json(&self.app[relation], key).map_err(Failure::invalid)?))
    }

    async fn read(
        &self,
        caller: &Caller,
        request: ReadRequest,
        reached: Option<ReadToken>,
    ) -> Result<Response, Failure> {
        let (request, reached) = (&request, &reached);
        let attempt = |service: Self| async move {
            service.read_once(caller, request.clone(), reached.clone()).await
        };
        self.refreshed().until_current(attempt).await
    }

    async fn read_once(
        &self,
        caller: &Caller,
        request: ReadRequest,
        reached: Option<ReadToken>,
    ) -> Result<Response, Failure> {
        let (relation, prefix) = self.scope(caller, &request.relation, &request.key)?;
        let claims = claims_asked_for(caller, request.claims)?;
        let limit = request.limit.unwrap_or(ROWS_DEFAULT);
        if !(1..=ROWS_MAX).contains(&limit) {
            return Err(Failure::invalid(format!("limit must be from 1 to {ROWS_MAX}")));
        }
        let after =
            request.after.map(|text| self.decode_next(relation, &prefix, &text)).transpose()?;
        let search = Search::parse(&self.app[relation], &request.search.unwrap_or_default());
        let search = search.map_err(Failure::invalid)?;
        let selection =
            Selection { relation, claims, prefix, search, after, limit: limit as usize, reached };
        let (app, role) = (self.app.clone(), caller.role.clone());
        self.inbox.await_index(&app, relation).await;
        let scope = Some((relation, selection.prefix.clone()));
        let picked = self.inbox.read_within(scope, move |committed| {
            committed.check_current(&app, relation, &role)?;
            committed.check_stale(request.stale)?;
            committed.check_open(relation, &selection.prefix)?;
            committed.open_for(&selection.claims, relation)?;
            Ok(selection.pick(committed))
        });
        self.page(picked.await?)
    }

    pub(super) fn page(&self, picked: Picked) -> Result<Response, Failure> {
        let relation = &self.app[picked.relation];
        let page = Page {
            rows: picked.rows.iter().map(|row| row_to_json(relation, row)).collect(),
            total: picked.total,
            next: picked.next.map(|next| {
                BASE64_URL_SAFE_NO_PAD.encode(postcard::to_stdvec(&next).expect("values serialize"))
            }),
            token: self.keyring.keys().cipher.read_token(&picked.token),
            stale: picked.is_stale,
            current: picked.is_current,
            misses_edges: picked.misses_edges,
        };
        Ok(Json(page).into_response())
    }

    fn decode_next(
        &self,
        relation: RelationId,
        prefix: &Key,
        text: &str,
    ) -> Result<Bookmark, Failure> {
        let lengths = [self.app[relation].key_len, self.app[relation].columns.len()];
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        (postcard::from_bytes::<Bookmark>(&bytes).ok())
            .filter(|Bookmark { place, .. }| {
                lengths.contains(&place.len()) && place.starts_with(prefix)
            })
            .ok_or_else(|| {
                Failure::invalid("`after` must be the `next` of a page of the same read")
            })
    }
}

impl Selection {
    /// A page ends between two keys, so the next needs only the last key: a row may be large, or
    /// change meanwhile. A product's rows are not in the order of their keys, so it needs the row.
    pub fn pick(&self, committed: &mut Committed) -> Picked {
        let Self { relation, claims, prefix, search, after, limit, reached } = self;
        let token = committed.read_token(reached.as_ref(), *relation, prefix);
        let (all, schema) = (
            committed.replica().read_for(claims, *relation),
            &committed.replica().app()[*relation],
        );
        let place_len = if all.is_product() { schema.columns.len() } else { schema.key_len };
        let after = after.as_ref().map(|bookmark| all.find(bookmark));
        let candidates: Box<dyn Iterator<Item = Row>> = match &after {
            None => Box::new(all.with_prefix(prefix)),
            Some(place) => Box::new(
                all.after_with_prefix(place, prefix).skip_while(|row| row.starts_with(place)),
            ),
        };
        let (mut rows, mut weight, mut next) = (Vec::<Row>::new(), 0, None);
        let (mut last, mut passed_bytes) = (None::<Row>, 0);
        for (seen, row) in candidates.enumerate() {
            let is_full = rows.len() >= *limit || weight >= PAGE_BYTES;
            let is_long =
                seen - rows.len() >= PASSED_OVER_MAX || passed_bytes >= PASSED_OVER_BYTES_MAX;
            if let Some(place) = last.as_ref().map(|last| &last[..place_len])
                && (is_full || is_long)
                && !row.starts_with(place)
            {
                next = Some(all.bookmark(place, prefix.len()));
                break;
            }
            if search.matches(&row) {
                weight += weight_bytes(&row);
                rows.push(row.clone());
            } else {
                passed_bytes += weight_bytes(&row);
            }
            last = Some(row);
        }
        Picked {
            relation: *relation,
            rows,
            total: all.len(),
            next,
            token,
            is_stale: committed.is_stale(),
            is_current: committed.is_current(),
            misses_edges: committed.misses_edges(),
        }
    }
}
