CREATE TABLE payments (
    ref      text PRIMARY KEY,
    request  text        NOT NULL,
    begun_at timestamptz NOT NULL DEFAULT now(),
    outcome  text        NOT NULL DEFAULT 'open', -- changes once, to 'capture' or 'void'
    price    bigint      NOT NULL DEFAULT 0,
    failures integer     NOT NULL DEFAULT 0,      -- in settling it
    settled  boolean     NOT NULL DEFAULT false   -- the processor has confirmed the outcome
);
CREATE INDEX ON payments (begun_at) WHERE NOT settled;
