//! Shows one ad. Run it beside `app.sql` and `ca.pem`: `show_one_ad EDGE TOKEN`.

use std::{env, error::Error, fs};

use driftwood::{App, Config, Device};

fn main() -> Result<(), Box<dyn Error>> {
    let [_, edge, token] = &Vec::from_iter(env::args())[..] else {
        return Err("give an edge's URL and a token".into());
    };
    let app = App::from_sql(&fs::read_to_string("app.sql")?)?;
    let config = Config::new(app, [edge], fs::read_to_string("ca.pem")?, token);
    let phone = Device::open("example", config)?;
    phone.subscribe("ads")?;
    phone.sync()?;
    let ads = phone.rows("ads")?;
    let id = ads.first().and_then(|ad| ad[0].as_int()).ok_or("there is no ad")?;
    phone.add("impressions", id, 1)?; // Saved, with or without a network.
    let report = phone.sync()?;
    println!("Showed ad {id}, which is {}.", if report.safe { "safe" } else { "saved" });
    Ok(())
}
