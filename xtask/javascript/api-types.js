// Writes the API's types from docs/openapi.json. A 64-bit integer may be a `bigint`, as the
// console parses it, so tsc refuses any arithmetic that would fail on a large one.

import openapi, { NULL, NUMBER, astToString, tsUnion } from "openapi-typescript";
import ts from "typescript";

const BIGINT = ts.factory.createKeywordTypeNode(ts.SyntaxKind.BigIntKeyword);

const types = await openapi(new URL("../../docs/openapi.json", import.meta.url), {
  transform({ format, type }) {
    if (format !== "int64") return undefined;
    return tsUnion(type?.includes("null") ? [NUMBER, BIGINT, NULL] : [NUMBER, BIGINT]);
  },
});
ts.sys.writeFile("target/javascript/openapi.d.ts", astToString(types));
