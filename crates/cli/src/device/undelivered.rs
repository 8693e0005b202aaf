//! `undelivered` and `discard`: the writes that are not safe.

use anyhow::Result;
use driftwood::{Device, Holdup, Undelivered, WriteId};
use driftwood_edge::api::value_to_json;
use serde_json::json;

use crate::{
    answer::Answer,
    table::{cell, table},
    text::counted,
};

pub fn list(device: &Device) -> Result<Answer> {
    let writes = all(device)?;
    let cells =
        |Undelivered { write, reason, tally, key, op, operation, columns }: &Undelivered| {
            let key = Vec::from_iter(key.iter().map(ToString::to_string)).join(",");
            let columns = columns.iter().map(|(name, value)| cell(&format!("{name}={value}")));
            let values =
                Vec::from_iter(op.number().map(|it| it.to_string()).into_iter().chain(columns));
            [
                write.0.to_string(),
                reason.name().into(),
                (*operation).into(),
                tally.clone(),
                key,
                values.join(" "),
            ]
        };
    let json = |Undelivered { write, reason, tally, key, op, operation, columns }: &Undelivered| {
        let mut json = json!({
            "write": write.0,
            "reason": reason.name(),
            "operation": operation,
            "variable": tally,
            "key": Vec::from_iter(key.iter().map(value_to_json)),
            "number": op.number(),
        });
        for (name, value) in columns {
            json["columns"][name] = value_to_json(value);
        }
        json
    };
    let text = match writes.is_empty() {
        true => "No write is undelivered.".into(),
        false => table(
            ["write", "reason", "operation", "variable", "key", "value"],
            writes.iter().map(cells),
        ),
    };
    Ok(Answer::new(text, json!({ "writes": Vec::from_iter(writes.iter().map(json)) })))
}

/// Discards the writes with these ids, or if there are none, every one that is refused, overruled, expired or in doubt.
pub fn discard(device: &Device, mut writes: Vec<u64>) -> Result<Answer> {
    if writes.is_empty() {
        let refused = all(device)?.into_iter().filter(|it| {
            matches!(it.reason, Holdup::Refused | Holdup::Overruled | Holdup::Expired)
        });
        writes.extend(refused.map(|it| it.write.0));
        writes.extend(device.open_doubt()?.map(|write| write.0));
    }
    writes.dedup();
    device.discard(&Vec::from_iter(writes.iter().copied().map(WriteId)))?;
    let text = format!("Discarded {}.", counted(writes.len(), "write"));
    Ok(Answer::of_change(text, json!({ "discarded": writes.len() })))
}

fn all(device: &Device) -> Result<Vec<Undelivered>> {
    let mut writes = Vec::<Undelivered>::new();
    loop {
        let page = device.undelivered(writes.last().map_or(WriteId(0), |last| last.write))?;
        if page.is_empty() {
            return Ok(writes);
        }
        writes.extend(page);
    }
}
