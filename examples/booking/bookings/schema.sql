CREATE TABLE bookings (
    id      bigserial PRIMARY KEY,
    ref     text   NOT NULL, -- not unique, so that only the idempotency key keeps a booking from being made twice
    price   bigint NOT NULL,
    invoice bigint NOT NULL
);
CREATE INDEX ON bookings (ref);
