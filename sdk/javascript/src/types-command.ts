#!/usr/bin/env node
// `driftwood-types APP.sql`: prints the TypeScript types of an application's rows and keys.

import { readFileSync } from "node:fs";

import { Host } from "./host.js";
import { instantiate } from "./wasm.js";

interface Column {
  name: string;
  sql: string;
  type: string;
  nullable: boolean;
}

interface Relation {
  name: string;
  columns: Column[];
  keyLength: number;
  operations: string[];
  value: string;
}

/** What may be given for a column of these types, besides the type that it arrives as. */
const ALSO_GIVEN: Record<string, string> = { BIGINT: " | number", NUMERIC: " | bigint", TIMESTAMPTZ: " | Date" };

const quoted = (name: string) => (/^[a-z_]\w*$/i.test(name) ? name : JSON.stringify(name));
const typeOf = ({ type, nullable }: Column) => (nullable ? `${type} | null` : type);

function tuple(columns: Column[]): string {
  // A label must be an identifier that is no keyword, which a column's name need not be.
  const given = (it: Column) => `/* ${it.name.replaceAll("*/", "")} */ ${typeOf(it)}${ALSO_GIVEN[it.sql] ?? ""}`;
  return `[${columns.map(given).join(", ")}]`;
}

function declare({ name, columns, keyLength, operations, value }: Relation): string {
  return `  ${quoted(name)}: {
    row: { ${columns.map((column) => `${quoted(column.name)}: ${typeOf(column)}`).join("; ")} };
    columns: ${tuple(columns)};
    key: ${tuple(columns.slice(0, keyLength))};
    operation: ${operations.map((it) => `"${it}"`).join(" | ") || "never"};
    value: ${value};
  };\n`;
}

async function typesOf(sql: string): Promise<string> {
  const module = await WebAssembly.compile(readFileSync(new URL("./driftwood.wasm", import.meta.url)));
  const relations = (await new Host(await instantiate(module)).call({ describe: sql })).json as Relation[];
  const declared = relations.sort((a, b) => (a.name < b.name ? -1 : 1)).map(declare);
  return `// Written by driftwood-types. Open a device with \`Device.open<App>\`.\n\nexport type App = {\n${declared.join("")}};\n`;
}

const [file, ...others] = process.argv.slice(2);
try {
  if (file === undefined || file.startsWith("-") || others.length > 0) {
    throw new Error("give one SQL file: driftwood-types app.sql > app-types.ts");
  }
  process.stdout.write(await typesOf(readFileSync(file, "utf8")));
} catch (error) {
  console.error(`error: ${error instanceof Error ? error.message : String(error)}`);
  process.exitCode = 1;
}
