// The service of verify/versus. Usage: node versus.mjs PORT

import { createServer, type IncomingMessage } from "node:http";
import { text } from "node:stream/consumers";

import { Decline, Keelwright } from "keelwright";
import { Pool } from "keelwright/pg";
import type pg from "pg";

import { server } from "./server.mjs";

const { CONNECTIONS, TAKE = "", RECORD = "" } = process.env;
const kw = new Keelwright({ pool: new Pool({ ...server, max: Number(CONNECTIONS) }) });

/** The statements have names so that the server plans each once, as it does for Go's driver. */
async function book(db: pg.Pool, payload: string): Promise<void> {
  const [booking, item] = payload.split(" ");
  const client = await db.connect();
  try {
    await client.query("BEGIN");
    const taken = await client.query({ name: "take", text: TAKE, values: [item] });
    if (!taken.rowCount) throw new Decline("sold out");
    await client.query({ name: "record", text: RECORD, values: [booking, item] });
    await client.query("COMMIT");
  } finally {
    client.release();
  }
}

const [service = ""] = await kw.services();
await kw.serve({ [service]: (part, tx) => book(tx.db, part.payload.toString()) });
createServer(kw.join(async (request: IncomingMessage, tx) => {
  await book(tx.db, await text(request));
  return new Response();
})).listen(Number(process.argv[2]), "127.0.0.1");
