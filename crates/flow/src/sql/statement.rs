//! Cuts a file into statements, and reads one word by word.

use sqlparser::{
    ast::{Ident, Query},
    dialect::Dialect,
    keywords::{Keyword, RESERVED_FOR_IDENTIFIER},
    parser::{Parser, ParserError},
    tokenizer::{Location, Span, Token, TokenWithSpan, Tokenizer},
};

use super::{Fault, Outcome, dump, misread::Misreadings};
use crate::TooLarge;

/// Chains such as `1 + 1 + …` are parsed by a loop, so only their length bounds their depth.
const TOKENS: TooLarge = TooLarge { what: "words and symbols in one statement", limit: 10_000 };

const SYNTAX_HELP: &str = "look for a missing or extra comma, parenthesis or keyword just before";

/// The tokens of each statement, without spaces, comments or the semicolon.
pub(super) fn split(source: &str) -> Outcome<Vec<Vec<TokenWithSpan>>> {
    let mut tokens = tokenize(source)?;
    tokens.retain(|token| !matches!(token.token, Token::Whitespace(_)));
    let statements = tokens.split(|token| token.token == Token::SemiColon);
    Ok(statements.filter(|tokens| !tokens.is_empty()).map(<[_]>::to_vec).collect())
}

/// Every token, spaces and comments too.
pub(super) fn tokenize(source: &str) -> Outcome<Vec<TokenWithSpan>> {
    let tokens = Tokenizer::new(&Syntax, source).tokenize_with_location();
    tokens.map(dump::without_psql_lines).map_err(|error| {
        let Location { line, column } = error.location;
        let span = Span::new(error.location, Location::new(line, column + 1));
        let help = match source.contains(" FROM stdin;") {
            true => dump::DATA_HELP,
            false => "look for a quote or a comment that is not closed",
        };
        Fault::new(lower_first(&error.message), help).or_at(span)
    })
}

/// A name as it is compared: in lower case, unless it was quoted.
pub(super) fn name_of(ident: &Ident) -> String {
    if ident.quote_style.is_some() { ident.value.clone() } else { ident.value.to_ascii_lowercase() }
}

/// A statement, partly read.
pub(super) struct Statement {
    parser: Parser<'static>,
    pub tokens: Vec<TokenWithSpan>,
    pub misreadings: Misreadings,
}

impl Statement {
    pub fn new(tokens: Vec<TokenWithSpan>) -> Outcome<Self> {
        TOKENS.check(tokens.len()).map_err(|error| Fault::from(error).or_at(tokens[0].span))?;
        let parser = Parser::new(&Syntax).with_tokens_with_locations(tokens.clone());
        Ok(Self { parser, tokens, misreadings: Misreadings::default() })
    }

    /// Reads these words or symbols, given with spaces between, if they all come next.
    pub fn eat(&mut self, phrase: &str) -> bool {
        let words = phrase.split(' ');
        let is_next = |(ahead, word)| is_word(&self.parser.peek_nth_token_ref(ahead).token, word);
        let is_found = words.clone().enumerate().all(is_next);
        words.filter(|_| is_found).for_each(|_| self.parser.advance_token());
        is_found
    }

    /// Reads one token, whatever it is.
    pub fn skip(&mut self) {
        self.parser.advance_token();
    }

    /// Reads the first of these phrases that comes next, and returns its meaning.
    pub fn choose<T: Copy>(&mut self, choices: &[(&str, T)]) -> Option<T> {
        choices.iter().find(|(phrase, _)| self.eat(phrase)).map(|(_, meaning)| *meaning)
    }

    pub fn expect(&mut self, phrase: &str) -> Outcome<()> {
        if self.eat(phrase) { Ok(()) } else { Err(self.expected(&format!("`{phrase}`"))) }
    }

    pub fn expect_end(&mut self) -> Outcome<()> {
        let help =
            "end each statement with a semicolon; docs/building/sql.md lists what one may hold";
        if self.next() == &Token::EOF { Ok(()) } else { Err(self.expected("`;`").with_help(help)) }
    }

    pub fn name(&mut self) -> Outcome<Ident> {
        match self.next() {
            Token::Word(_) => self.parse(Parser::parse_identifier),
            _ => Err(self.expected("a name")),
        }
    }

    /// The name of a table or a view, to which `pg_dump` gives the prefix `public.`.
    pub fn relation_name(&mut self) -> Outcome<Ident> {
        self.eat("public .");
        let name = self.name()?;
        if self.next() == &Token::Period {
            let help = "there are no schemas: write the last part alone";
            return Err(Fault::unsupported("a name with a prefix", help).or_at(name.span));
        }
        Ok(name)
    }

    /// Reads `CONSTRAINT name`, if that comes next.
    pub fn skip_constraint_name(&mut self) -> Outcome<()> {
        if self.eat("CONSTRAINT") { self.name().map(drop) } else { Ok(()) }
    }

    /// One or more items with commas between.
    pub fn list<T>(&mut self, mut item: impl FnMut(&mut Self) -> Outcome<T>) -> Outcome<Vec<T>> {
        let mut items = vec![item(self)?];
        while self.eat(",") {
            items.push(item(self)?);
        }
        Ok(items)
    }

    /// The rest of a list whose opening parenthesis has been read.
    pub fn closed_list<T>(&mut self, item: impl FnMut(&mut Self) -> Outcome<T>) -> Outcome<Vec<T>> {
        let items = self.list(item)?;
        if self.eat(")") { Ok(items) } else { Err(self.expected("`,` or `)`")) }
    }

    /// Lets `sqlparser` read what comes next.
    pub fn parse<T>(
        &mut self,
        read: impl FnOnce(&mut Parser<'static>) -> Result<T, ParserError>,
    ) -> Outcome<T> {
        let start = self.span();
        read(&mut self.parser).map_err(|error| match error {
            ParserError::ParserError(text) | ParserError::TokenizerError(text) => {
                self.explain(&text)
            }
            ParserError::RecursionLimitExceeded => {
                let help = "remove parentheses, or move a subquery into a view of its own";
                Fault::new("this is nested too deeply", help).or_at(start)
            }
        })
    }

    /// Reads a query.
    pub fn query(&mut self) -> Outcome<Box<Query>> {
        self.parse(Parser::parse_query).map_err(|fault| self.blame_subquery(fault))
    }

    /// When a subquery fails to parse, `sqlparser` tries it as a join, and reports why that failed.
    /// So read again the subquery that the fault lies in, and prefer what is wrong with that.
    fn blame_subquery(&self, fault: Fault) -> Fault {
        let opens_subquery = |pair: &[TokenWithSpan]| {
            pair[0].token == Token::LParen
                && is_word(&pair[1].token, "SELECT")
                && pair[1].span.start <= fault.span.start
        };
        let Some(opening) = self.tokens.windows(2).rposition(opens_subquery) else { return fault };
        let reread = Self::new(self.tokens[opening + 1..].to_vec())
            .and_then(|mut inner| inner.query().and_then(|_| inner.expect(")")));
        reread.err().unwrap_or(fault)
    }

    pub fn next(&self) -> &Token {
        &self.parser.peek_token_ref().token
    }

    /// Where the next token is, or at the end, the last.
    pub fn span(&self) -> Span {
        self.tokens[self.parser.index().min(self.tokens.len() - 1)].span
    }

    pub fn expected(&self, what: &str) -> Fault {
        let found = match self.next() {
            Token::EOF => "the end of the statement".into(),
            token => format!("`{token}`"),
        };
        Fault::new(format!("expected {what}, found {found}"), SYNTAX_HELP).or_at(self.span())
    }

    /// `sqlparser` gives the place of an error only as the end of its message.
    fn explain(&self, text: &str) -> Fault {
        let message = text.rsplit_once(" at Line: ").map_or(text, |(message, _)| message);
        let message = message.replace("found: EOF", "found the end of the statement");
        let message = message.replace("Expected:", "expected").replace("found:", "found");
        let is_at = |token: &TokenWithSpan| text.ends_with(&token.span.start.to_string());
        let span = self.tokens.iter().position(is_at).map_or(self.span(), |at| {
            // Some messages give the place of the token after the one that they name.
            let is_named = |token: &&TokenWithSpan| message.ends_with(&format!(" {token}"));
            self.tokens[..=at].iter().rev().take(2).find(is_named).unwrap_or(&self.tokens[at]).span
        });
        Fault::new(lower_first(&message), SYNTAX_HELP).or_at(span)
    }
}

/// Whether `token` is this keyword, in any case, or this symbol.
pub(super) fn is_word(token: &Token, word: &str) -> bool {
    token.to_string().eq_ignore_ascii_case(word)
}

fn lower_first(message: &str) -> String {
    let mut characters = message.chars();
    characters
        .next()
        .map(|first| first.to_ascii_lowercase())
        .into_iter()
        .chain(characters)
        .collect()
}

/// Standard SQL. It reads a little more than a view may use, to be able to say what to do instead.
#[derive(Debug)]
pub(super) struct Syntax;

impl Dialect for Syntax {
    fn is_identifier_start(&self, character: char) -> bool {
        character.is_alphabetic() || character == '_'
    }

    fn is_identifier_part(&self, character: char) -> bool {
        character.is_alphanumeric() || character == '_'
    }

    fn is_delimited_identifier_start(&self, character: char) -> bool {
        character == '"'
    }

    fn supports_filter_during_aggregation(&self) -> bool {
        true
    }

    fn supports_group_by_expr(&self) -> bool {
        true
    }

    /// Otherwise a broken `CASE` or `CAST` is read as a name, and the error turns up elsewhere.
    fn is_reserved_for_identifier(&self, word: Keyword) -> bool {
        matches!(word, Keyword::CASE | Keyword::CAST) || RESERVED_FOR_IDENTIFIER.contains(&word)
    }
}
