import { AbortedError, Keelwright } from "keelwright";

const kw = new Keelwright();
const [order, slots] = process.argv.slice(2);
try {
  const result = await kw.exec(
    { vessel: JSON.stringify({ voyage: "rotterdam", slots: Number(slots) }) }, // add a payload for each other service
    { key: { service: "vessel", key: order }, readYourWrites: true });
  console.log(result.repeated ? "already booked:" : "booked:", result.values.vessel.toString());
} catch (error) {
  if (!(error instanceof AbortedError)) throw error;
  console.log("not booked:", error.reason);
} finally {
  await kw.close();
}
