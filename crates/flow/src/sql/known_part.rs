//! What a game can use of a SQL file that was written for a later release.
//!
//! This only decides what the game asks for. An edge serves a relation only under the hash of its own
//! definition, and checks every right itself, so a wrong guess here cannot give a wrong row.

use sqlparser::tokenizer::{Location, Token, TokenWithSpan};

use super::{
    Declaration, FILE, STACK_BYTES, add_key,
    dump::AddedKey,
    grant::Grant,
    policy::Policy,
    statement::{self, Statement, is_word, name_of},
};
use crate::{App, Draft, TooLarge};

/// One statement, without its semicolon.
struct Text {
    tokens: Vec<TokenWithSpan>,
    sql: String,
}

/// A declaration, and the statements that make it.
struct Candidate {
    declaration: Declaration,
    sql: String,
}

impl App {
    /// The statements of `source` that this release understands, as a file of their own.
    ///
    /// In place of a declaration that it cannot read, it takes `self`'s of that name, if there is one.
    /// Grants lose their unknown privileges and options. A view of something that is left out is left out.
    /// The policies are kept only if all are understood.
    pub fn known_part_of(&self, source: &str) -> String {
        stacker::grow(STACK_BYTES, || {
            let texts = split(source);
            let mut own = candidates(&split(self.source()));
            own.retain(|it| texts.iter().any(|text| text.creates(&it.name())));
            let (mut draft, mut known) = declare(candidates(&texts), own);
            for grant in texts.iter().flat_map(Text::single_grants) {
                let mut grants = |sql: &String| {
                    split(sql).first()?.parse("GRANT", Grant::parse)?.apply(&mut draft).ok()
                };
                known.extend(grant.into_iter().find(|sql| grants(sql).is_some()));
            }
            // Without one of its policies, a role could seem to be allowed less than it is.
            let (mut app, policies) =
                (draft.finish(), texts.iter().filter(|text| text.is_policy()));
            let mut applies =
                |text: &Text| text.parse("CREATE POLICY", Policy::parse)?.apply(&mut app).ok();
            if policies.clone().all(|text| applies(text).is_some()) {
                known.extend(policies.map(|text| text.sql.clone()));
            }
            known.join(";\n")
        })
    }
}

/// Declares all that it can, each after what it reads. Returns the statements that did so too.
fn declare(mut waiting: Vec<Candidate>, mut own: Vec<Candidate>) -> (Draft, Vec<String>) {
    let mut names = Vec::from_iter(waiting.iter().map(Candidate::name));
    waiting.extend(own.extract_if(.., |it| !names.contains(&it.name())));
    let (mut draft, mut known) = (App::draft(), Vec::new());
    loop {
        names = waiting.iter().map(Candidate::name).collect();
        let left = waiting.len() + own.len();
        for candidate in std::mem::take(&mut waiting) {
            match candidate.declaration.declare(&mut draft, &names) {
                Ok(()) => known.push(candidate.sql),
                Err(fault) if fault.awaited.is_some() => waiting.push(candidate),
                Err(_) => waiting.extend(own.extract_if(.., |it| it.name() == candidate.name())),
            }
        }
        if waiting.len() + own.len() == left {
            return (draft, known);
        }
    }
}

/// The declarations that parse.
fn candidates(texts: &[Text]) -> Vec<Candidate> {
    let parse = |text: &Text| {
        let mut statement = Statement::new(text.tokens.clone()).ok()?;
        let declaration = Declaration::parse(&mut statement).ok()?;
        statement.expect_end().is_ok().then(|| Candidate { declaration, sql: text.sql.clone() })
    };
    let mut all = Vec::from_iter(texts.iter().filter_map(parse).take(TooLarge::RELATIONS.limit));
    for text in texts {
        if let Some(key) = text.parse("ALTER TABLE", AddedKey::parse)
            && let Some(table) = all.iter_mut().find(|it| it.name() == name_of(&key.table))
            && add_key(key, std::slice::from_mut(&mut table.declaration)).is_ok()
        {
            table.sql = format!("{};\n{}", table.sql, text.sql);
        }
    }
    all
}

/// None if the file cannot even be cut into words.
fn split(source: &str) -> Vec<Text> {
    let statements = FILE.check(source.len()).ok().and_then(|()| statement::split(source).ok());
    let (mut characters, mut at) = (source.chars(), Location::new(1, 1));
    let mut read_to = |end: Location| {
        let mut read = String::new();
        while at < end
            && let Some(character) = characters.next()
        {
            let next_line = Location::new(at.line + 1, 1);
            at = if character == '\n' { next_line } else { Location::new(at.line, at.column + 1) };
            read.push(character);
        }
        read
    };
    let text = |tokens: Vec<TokenWithSpan>| {
        read_to(tokens[0].span.start);
        Text { sql: read_to(tokens[tokens.len() - 1].span.end), tokens }
    };
    statements.into_iter().flatten().map(text).collect()
}

impl Candidate {
    fn name(&self) -> String {
        name_of(self.declaration.name())
    }
}

impl Text {
    /// What follows `start`, if it starts so and `read` understands all the rest.
    fn parse<T, E>(&self, start: &str, read: fn(&mut Statement) -> Result<T, E>) -> Option<T> {
        let mut statement = Statement::new(self.tokens.clone()).ok()?;
        let parsed = statement.eat(start).then(|| read(&mut statement))?.ok()?;
        statement.expect_end().is_ok().then_some(parsed)
    }

    fn is_policy(&self) -> bool {
        self.tokens.get(1).is_some_and(|second| is_word(&second.token, "POLICY"))
    }

    /// Whether it is a `CREATE`, of whatever kind, with `name` before its columns or its query.
    fn creates(&self, name: &str) -> bool {
        let tokens = self.tokens.iter();
        let mut head =
            tokens.take_while(|it| it.token != Token::LParen && !is_word(&it.token, "AS"));
        let is_name = |it: &TokenWithSpan| match &it.token {
            Token::Word(word) => name_of(&word.clone().into_ident(it.span)) == name,
            _ => false,
        };
        is_word(&self.tokens[0].token, "CREATE") && head.any(is_name)
    }

    /// If it is a `GRANT`: the known part of it for each relation, with its limits and without.
    fn single_grants(&self) -> Vec<[String; 2]> {
        let words = Vec::from_iter(self.tokens.iter().map(|it| it.token.to_string()));
        let is_any =
            |word: &str, known: &[&str]| known.iter().any(|it| word.eq_ignore_ascii_case(it));
        let find = |keyword| words.iter().position(|word| is_any(word, &[keyword]));
        let (Some(0), Some(on), Some(to)) = (find("GRANT"), find("ON"), find("TO")) else {
            return Vec::new();
        };
        let mut privileges = words[..on].to_vec();
        privileges.retain(|word| is_any(word, &["ALL", "SELECT", "INSERT"]));
        let roles = &words[to + 1..];
        let commas = roles.iter().skip(1).step_by(2).take_while(|word| *word == ",").count();
        let roles = roles[..roles.len().min(2 * commas + 1)].concat();
        let limits =
            words[to..].windows(3).filter(|it| is_any(&it[0], &["max_amount", "max_keys"]));
        let limits = Vec::from_iter(limits.map(|it| it.join(" "))).join(", ");
        // Commas and unknown words pass for relations here, and their grants then fail to parse.
        let single = |relation| {
            let grant = format!("GRANT {} ON {relation} TO {roles}", privileges.join(", "));
            [format!("{grant} WITH ({limits})"), grant]
        };
        words.get(on + 1..to).unwrap_or_default().iter().map(single).collect()
    }
}
