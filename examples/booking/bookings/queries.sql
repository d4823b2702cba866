-- name: Add :exec
INSERT INTO bookings (ref, price, invoice) VALUES ($1, $2, $3);

-- name: Find :one
SELECT * FROM bookings WHERE ref = $1 LIMIT 1;
