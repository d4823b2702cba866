import json, sys
import keelwright

order, slots = sys.argv[1:]
with keelwright.Keelwright() as kw:
    try:
        result = kw.exec(
            {"vessel": json.dumps({"voyage": "rotterdam", "slots": int(slots)})},  # add a payload for each other service
            key=keelwright.Key("vessel", order), read_your_writes=True)
        print("already booked:" if result.repeated else "booked:", result.values["vessel"].decode())
    except keelwright.AbortedError as error:
        print("not booked:", error.reason)
