//! A login service on loopback: it signs tokens, and publishes its keys.

use std::{
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    sync::{Arc, Mutex},
    thread,
    time::SystemTime,
};

use aws_lc_rs::{
    rand::SystemRandom,
    rsa::KeySize,
    signature::{
        ECDSA_P256_SHA256_FIXED_SIGNING, EcdsaKeyPair, Ed25519KeyPair, KeyPair, RSA_PKCS1_SHA256,
        RsaKeyPair,
    },
};
use base64::{Engine, prelude::BASE64_URL_SAFE_NO_PAD};
use serde_json::{Value as Json, json};

pub struct Login {
    pub issuer: String,
    /// What it publishes, or `None` while it is down.
    keys: Arc<Mutex<Option<Json>>>,
    pub fetches: Arc<Mutex<usize>>,
}

pub struct Key {
    pub jwk: Json,
    sign: Box<Sign>,
}

type Sign = dyn Fn(&[u8]) -> Vec<u8>;

pub fn base64(bytes: impl AsRef<[u8]>) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

pub fn now() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

/// `object` with the members of `changes`, less those that are null.
pub fn with(mut object: Json, changes: Json) -> Json {
    let members = object.as_object_mut().unwrap();
    members.extend(changes.as_object().unwrap().clone());
    members.retain(|_, value| !value.is_null());
    object
}

impl Login {
    pub fn start(keys: &[&Key]) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let issuer = format!("http://{}/", listener.local_addr().unwrap());
        let login = Self { issuer, keys: Arc::default(), fetches: Arc::default() };
        login.publish(keys);
        let (keys, fetches) = (login.keys.clone(), login.fetches.clone());
        thread::spawn(move || {
            for mut stream in listener.incoming().map(Result::unwrap) {
                let lines = BufReader::new(&stream).lines().map_while(Result::ok);
                lines.take_while(|line| !line.is_empty()).for_each(drop);
                *fetches.lock().unwrap() += 1;
                if let Some(body) = keys.lock().unwrap().as_ref().map(Json::to_string) {
                    let length = body.len();
                    _ = write!(stream, "HTTP/1.1 200 OK\r\ncontent-length: {length}\r\n\r\n{body}");
                }
            }
        });
        login
    }

    pub fn publish(&self, keys: &[&Key]) {
        let mut keys = Vec::from_iter(keys.iter().map(|key| key.jwk.clone()));
        keys.push(json!({"kty": "oct", "kid": "secret", "k": "c2VjcmV0"}));
        keys.push(json!({"kty": "of the future"}));
        *self.keys.lock().unwrap() = Some(json!({ "keys": keys }));
    }

    pub fn go_down(&self) {
        *self.keys.lock().unwrap() = None;
    }

    /// The command that has a cluster trust it, but for the roles.
    pub fn add(&self) -> String {
        format!("auth add --jwks-uri {0}keys --issuer {0} --audience game", self.issuer)
    }

    /// A token for `ann`, as `changes` has it.
    pub fn token(&self, key: &Key, changes: Json) -> String {
        let claims = json!({"iss": self.issuer, "aud": "game", "sub": "ann", "exp": now() + 3600});
        key.token(json!({}), with(claims, changes))
    }
}

impl Key {
    pub fn rsa(kid: &str) -> Self {
        let pair = RsaKeyPair::generate(KeySize::Rsa2048).unwrap();
        let n = base64(pair.public_key().modulus().big_endian_without_leading_zero());
        let sign = move |message: &[u8]| {
            let mut signature = vec![0; pair.public_modulus_len()];
            pair.sign(&RSA_PKCS1_SHA256, &SystemRandom::new(), message, &mut signature).unwrap();
            signature
        };
        let jwk = json!({"kty": "RSA", "alg": "RS256", "kid": kid, "n": n, "e": "AQAB"});
        Self { jwk, sign: Box::new(sign) }
    }

    pub fn ecdsa(kid: &str) -> Self {
        let pair = EcdsaKeyPair::generate(&ECDSA_P256_SHA256_FIXED_SIGNING).unwrap();
        let point = pair.public_key().as_ref();
        let (x, y) = (base64(&point[1..33]), base64(&point[33..]));
        let jwk = json!({"kty": "EC", "alg": "ES256", "kid": kid, "crv": "P-256", "x": x, "y": y});
        let sign = move |it: &[u8]| pair.sign(&SystemRandom::new(), it).unwrap().as_ref().into();
        Self { jwk, sign: Box::new(sign) }
    }

    pub fn eddsa(kid: &str) -> Self {
        Self::from_pair(kid, Ed25519KeyPair::generate().unwrap())
    }

    pub fn from_pair(kid: &str, pair: Ed25519KeyPair) -> Self {
        let x = base64(pair.public_key());
        let jwk = json!({"kty": "OKP", "alg": "EdDSA", "kid": kid, "crv": "Ed25519", "x": x});
        Self { jwk, sign: Box::new(move |message| pair.sign(message).as_ref().into()) }
    }

    pub fn token(&self, header_changes: Json, claims: impl ToString) -> String {
        let header = with(json!({"alg": self.jwk["alg"], "kid": self.jwk["kid"]}), header_changes);
        let message = format!("{}.{}", base64(header.to_string()), base64(claims.to_string()));
        format!("{message}.{}", base64((self.sign)(message.as_bytes())))
    }
}
