//! Headless Chromium, driven as a person would: by what the page says.

use std::{
    process::{Child, Command, Stdio},
    time::{Duration, Instant},
};

use driftwood_edge::cluster::Addresses;
use fantoccini::{
    Client, ClientBuilder, Locator,
    actions::{InputSource, MOUSE_BUTTON_LEFT, MouseActions, PointerAction},
    error::CmdError,
    key::Key,
};
use hyper_util::client::legacy::connect::HttpConnector;
use serde_json::{Value as Json, json};
use tokio::runtime::{self, Runtime};

const PATIENCE: Duration = Duration::from_secs(60);

pub struct Browser {
    runtime: Runtime,
    client: Client,
    driver: Child,
}

impl Browser {
    pub fn open(url: &str) -> Self {
        Self::with_width(url, 1440)
    }

    pub fn with_width(url: &str, width_px: u32) -> Self {
        let address = Addresses::loopback(1).unwrap().remove(0).client;
        let port = format!("--port={}", address.rsplit_once(':').unwrap().1);
        let driver = Command::new("chromedriver").arg(port).stdout(Stdio::null()).spawn();
        let driver = driver.expect("`cargo xtask test` installs chromedriver");
        let runtime = runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let mut builder = ClientBuilder::new(HttpConnector::new());
        builder.capabilities(serde_json::from_value(capabilities(width_px)).unwrap());
        let client = patiently(|| runtime.block_on(builder.connect(&format!("http://{address}"))));
        runtime.block_on(client.goto(url)).unwrap();
        Self { runtime, client, driver }
    }

    /// Waits until the text of what `selector` finds has `part` in it.
    #[track_caller]
    pub fn sees(&self, selector: &str, part: &str) {
        patiently(|| {
            let text = self.text(selector);
            text.contains(part).then_some(()).ok_or(text)
        });
    }

    /// The text of what `selector` finds now, or nothing.
    pub fn text(&self, selector: &str) -> String {
        let text = self.evaluate(&format!("document.querySelector('{selector}')?.innerText"));
        text.as_str().unwrap_or_default().to_owned()
    }

    /// Whether all of what `selector` finds is within the window, and not covered or cut off.
    pub fn shows_whole(&self, selector: &str) -> bool {
        let is_whole = "(it) => {
            const { left, right, top, bottom, width, height } = it.getBoundingClientRect();
            const points = [[left + 1, top + height / 2], [right - 1, top + height / 2],
                [left + width / 2, top + 1], [left + width / 2, bottom - 1]];
            return points.every(([x, y]) => it.contains(document.elementFromPoint(x, y)));
        }";
        let all = format!("[...document.querySelectorAll('{selector}')].every({is_whole})");
        self.count(selector) > 0 && self.evaluate(&all) == true
    }

    pub fn go_to(&self, url: &str) {
        self.runtime.block_on(self.client.goto(url)).unwrap();
    }

    pub fn reload(&self) {
        self.runtime.block_on(self.client.refresh()).unwrap();
    }

    /// Presses the mouse's button, does `meanwhile`, and lets go. It is not tried again.
    pub fn clicks_slowly(&self, selector: &str, meanwhile: impl FnOnce()) {
        let element = self.runtime.block_on(self.client.find(Locator::Css(selector))).unwrap();
        let perform = |action| {
            let actions = MouseActions::new("mouse".into()).then(action);
            self.runtime.block_on(self.client.perform_actions(actions)).unwrap();
        };
        perform(PointerAction::MoveToElement { element, duration: None, x: 0.0, y: 0.0 });
        perform(PointerAction::Down { button: MOUSE_BUTTON_LEFT });
        meanwhile();
        perform(PointerAction::Up { button: MOUSE_BUTTON_LEFT });
    }

    pub fn count(&self, selector: &str) -> u64 {
        self.evaluate(&format!("document.querySelectorAll('{selector}').length")).as_u64().unwrap()
    }

    #[track_caller]
    pub fn click(&self, selector: &str) {
        self.until_done(async || self.client.find(Locator::Css(selector)).await?.click().await);
    }

    /// Replaces the text of a field. A line's end submits it.
    #[track_caller]
    pub fn types(&self, selector: &str, text: &str) {
        self.until_done(async || {
            let field = self.client.find(Locator::Css(selector)).await?;
            // `clear` fires no input event, so a page that is redrawn would put the old text back.
            let erase = format!("{}a{}{}", Key::Control, Key::Null, Key::Backspace);
            field.send_keys(&(erase + text)).await
        });
    }

    pub fn evaluate(&self, expression: &str) -> Json {
        self.runtime.block_on(self.client.execute(&format!("return {expression}"), vec![])).unwrap()
    }

    /// Saves a picture, if `CONSOLE_PICTURES` names a folder for it.
    pub fn picture(&self, name: &str) {
        if let Ok(folder) = std::env::var("CONSOLE_PICTURES") {
            let picture = self.runtime.block_on(self.client.screenshot()).unwrap();
            std::fs::write(format!("{folder}/{name}.png"), picture).unwrap();
        }
    }

    /// A page that updates itself may replace an element between finding and using it.
    #[track_caller]
    fn until_done(&self, action: impl AsyncFn() -> Result<(), CmdError>) {
        patiently(|| self.runtime.block_on(action()));
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        _ = self.runtime.block_on(self.client.clone().close());
        _ = self.driver.kill();
        _ = self.driver.wait();
    }
}

fn capabilities(width_px: u32) -> Json {
    let mut arguments = vec![
        "--headless",
        "--disable-gpu",
        "--disable-background-networking",
        "--disable-component-update",
        "--disable-quic",
        "--disable-sync",
        "--no-first-run",
    ];
    // Chromium's sandbox does not start as root.
    arguments.extend(rustix::process::geteuid().is_root().then_some("--no-sandbox"));
    // A window cannot be as narrow as a phone, so the screen is emulated.
    let screen = json!({ "width": width_px, "height": 844, "touch": false, "mobile": false });
    let options = json!({ "args": arguments, "mobileEmulation": { "deviceMetrics": screen } });
    json!({ "acceptInsecureCerts": true, "goog:chromeOptions": options })
}

#[track_caller]
fn patiently<T, E: std::fmt::Debug>(attempt: impl Fn() -> Result<T, E>) -> T {
    let started = Instant::now();
    loop {
        match attempt() {
            Ok(outcome) => return outcome,
            Err(last) => assert!(started.elapsed() < PATIENCE, "it never came about: {last:?}"),
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}
