// Runs ClickHouse on the data directory in the first argument. Each input line is a JSON string
// with one statement, and each output line has its result.
const readline = require("readline");
const { Session } = require("chdb");

const session = new Session(process.argv[2]);
const lines = readline.createInterface({ input: process.stdin });

lines.on("line", (line) => {
  try {
    console.log(JSON.stringify({ output: session.query(JSON.parse(line), "TSV") }));
  } catch (error) {
    console.log(JSON.stringify({ error: String(error) }));
  }
});
lines.on("close", () => session.close());
