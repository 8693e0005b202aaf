//! A webhook's receiver on loopback, which records every request.

use std::{
    collections::{BTreeMap, BTreeSet},
    io::{self, BufRead, BufReader, Read, Write},
    net::{TcpListener, TcpStream},
    sync::{Arc, Mutex},
    thread,
};

use serde_json::Value as Json;

pub struct Receiver {
    pub url: String,
    state: Arc<Mutex<State>>,
}

struct State {
    answer: fn(&Request) -> Option<u16>,
    requests: Vec<Request>,
}

#[derive(Clone, Debug)]
pub struct Request {
    pub line: String,
    pub headers: BTreeMap<String, String>,
    pub body: String,
    pub is_taken: bool,
}

impl Receiver {
    /// Stands for the token that such addresses often have.
    pub const PATH: &str = "/hooks/t0ps3cret";

    pub fn start() -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let url = format!("http://{}{}", listener.local_addr().unwrap(), Self::PATH);
        let state = Arc::new(Mutex::new(State { answer: |_| Some(200), requests: Vec::new() }));
        let shared = state.clone();
        thread::spawn(move || {
            for stream in listener.incoming().flatten() {
                let state = shared.clone();
                thread::spawn(move || serve(&stream, &state));
            }
        });
        Self { url, state }
    }

    /// Sets the status of each answer from now on. `None` is silence.
    pub fn answer(&self, answer: fn(&Request) -> Option<u16>) {
        self.state.lock().unwrap().answer = answer;
    }

    pub fn requests(&self) -> Vec<Request> {
        self.state.lock().unwrap().requests.clone()
    }

    /// The id and the cap in each event that was answered 200.
    pub fn taken(&self) -> BTreeSet<(i64, i64)> {
        self.requests().iter().filter(|it| it.is_taken).map(Request::id_and_cap).collect()
    }
}

impl Request {
    pub fn json(&self) -> Json {
        self.body.parse().unwrap()
    }

    pub fn id_and_cap(&self) -> (i64, i64) {
        let row = &self.json()["data"]["row"];
        (row["id"].as_i64().unwrap(), row["cap"].as_i64().unwrap())
    }
}

fn serve(mut stream: &TcpStream, state: &Mutex<State>) -> io::Result<()> {
    let mut reader = BufReader::new(stream);
    loop {
        let mut head =
            reader.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty());
        let Some(line) = head.next() else { return Ok(()) };
        let header =
            |it: String| it.split_once(": ").map(|(k, v)| (k.to_lowercase(), v.to_owned()));
        let headers = BTreeMap::from_iter(head.filter_map(header));
        let mut body = vec![0; headers.get("content-length").map_or(0, |it| it.parse().unwrap())];
        reader.read_exact(&mut body)?;
        let request =
            Request { line, headers, body: String::from_utf8(body).unwrap(), is_taken: false };
        let mut state = state.lock().unwrap();
        let status = (state.answer)(&request);
        state.requests.push(Request { is_taken: status == Some(200), ..request });
        if let Some(status) = status {
            let head =
                format!("HTTP/1.1 {status} X\r\nlocation: /moved\r\ncontent-length: 0\r\n\r\n");
            stream.write_all(head.as_bytes())?;
        }
    }
}
