import { Decline, Keelwright } from "keelwright";
import { Pool } from "keelwright/pg";

const kw = new Keelwright({ pool: new Pool({ connectionString: process.env.DATABASE_URL }) });

await kw.serve({
  async vessel({ payload }, tx) {
    const { voyage, slots } = JSON.parse(payload.toString());
    const { rows } = await tx.db.query(
      "UPDATE voyages SET free = free - $2 WHERE name = $1 AND free >= $2 RETURNING free", [voyage, slots]);
    if (rows.length === 0) throw new Decline(`${voyage} has no room for ${slots}`);
    return `${rows[0].free} slots are left`;
  },
});
