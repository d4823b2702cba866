# guard-1002. The agent's JSON API dropped a misspelt field, and committed an empty payload

**Fixed.** Found by the outside search of the guards.

**How it showed.** An op of `Begin` had `"Text"` for `"text"`. `Submit` answered that it had committed, and that service had applied an empty payload.

**Cause.** Connect's JSON codec discards unknown fields.

**Fix.** The API has a codec that refuses them, under both of JSON's content types.

**Test.** `TestAMisspeltFieldDoesNotPassForNone` (`internal/agent`).

**Cost.** A caller that sends fields of its own now gets `invalid_argument`.
