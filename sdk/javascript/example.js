// Shows one ad. Run it beside app.sql and ca.pem: node example.js EDGE TOKEN

import { readFileSync } from "node:fs";

import { Device } from "driftwood";

const [edge, token] = process.argv.slice(2);
const [app, ca] = [readFileSync("app.sql", "utf8"), readFileSync("ca.pem", "utf8")];
const phone = await Device.open({ folder: "example", app, ca, edges: [edge], token });
await phone.subscribe("ads");
for await (const { added } of phone.changes("ads")) {
  if (added.length === 0) continue; // There are rows at once if an earlier run has synced.
  const [ad] = added;
  await phone.add("impressions", [ad.id]); // Saved, with or without a network.
  const report = await phone.sync();
  console.log(`Showed ad ${ad.id}, which is ${report.safe ? "safe" : "saved"}.`);
  break;
}
await phone.close();
