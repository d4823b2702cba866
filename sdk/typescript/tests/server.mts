// That is a connection string of Go's driver. The audit gives it as keywords, which pg would take for a URL with the host "base".
const source = process.env.KEELWRIGHT_TEST_DATABASE!;

/** The options with which a test application's pool reaches its database. */
export const server: object = source.includes("://")
  ? { connectionString: source.replace("search_path=", "options=-c%20search_path%3D") }
  : Object.fromEntries(source.replace("dbname=", "database=").split(" ").map((pair) => pair.split("=")));
