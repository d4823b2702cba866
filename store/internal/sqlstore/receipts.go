package sqlstore

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/keelwright/keelwright"
)

// A floor says nothing of whether a part below it was applied or lost. So before a commit's row leaves the fence, the
// store writes a receipt for it, which is a short hash of its key. Receipts are kept in keelwright_claim, many to a
// row. A row's key is the epoch, a hash of its receipts and a suffix. A claim's key is a hash, and so has neither the first nor the last.
const (
	receiptBytes = 8
	epochBytes   = 12
	rowSuffix    = "receipts"
	restBytes    = len(keelwright.ClaimKey{}) - epochBytes
	rowHashBytes = restBytes - len(rowSuffix)

	// IsReceipt is a condition on the table of claims, for any server.
	IsReceipt = `SUBSTR(k, 25) = '` + rowSuffix + `'`
)

// Receipt returns a part's receipt, and the first and last keys of the rows that may have it.
func Receipt(part keelwright.Part) (receipt, first, last []byte) {
	sum, epoch := sha256.Sum256(Key(part)), part.Tx[:epochBytes]
	return sum[:receiptBytes], slices.Concat(epoch, make([]byte, restBytes)), slices.Concat(epoch, bytes.Repeat([]byte{0xff}, restBytes))
}

// ReceiptRows returns the rows that have the receipts of some parts, as values by key.
func ReceiptRows(parts []keelwright.Part) map[keelwright.ClaimKey][]byte {
	byEpoch, rows := map[[epochBytes]byte][]byte{}, map[keelwright.ClaimKey][]byte{}
	for _, part := range parts {
		sum, epoch := sha256.Sum256(Key(part)), [epochBytes]byte(part.Tx[:])
		byEpoch[epoch] = append(byEpoch[epoch], sum[:receiptBytes]...)
	}
	for epoch, receipts := range byEpoch {
		sum := sha256.Sum256(receipts)
		rows[keelwright.ClaimKey(slices.Concat(epoch[:], sum[:rowHashBytes], []byte(rowSuffix)))] = receipts
	}
	return rows
}

// InsertReceipts is [ReceiptRows] as a statement for PostgreSQL. It takes the table of claims, and a query for a column named part.
func InsertReceipts(claims, parts string) string {
	return fmt.Sprintf(`INSERT INTO %s (k, value, stamp) SELECT epoch || substr(sha256(receipts), 1, %d) || '`+rowSuffix+`'::bytea, receipts, NULL FROM (
			SELECT substr(part, 1, %d) AS epoch, string_agg(substr(sha256(part), 1, %d), '') AS receipts FROM (%s) AS parts GROUP BY 1
		) AS epochs ON CONFLICT DO NOTHING`, claims, rowHashBytes, epochBytes, receiptBytes, parts)
}

// HasReceipt is a condition for PostgreSQL on the table of claims. Its parameters are what [Receipt] returns.
const HasReceipt = `k BETWEEN $2::bytea AND $3::bytea AND position($1::bytea IN value) > 0`

// ConfirmByReceipt is Confirm's answer for a part below the floor, given the result of looking for its receipt.
func ConfirmByReceipt(found bool, err error) error {
	if err == nil && !found {
		return keelwright.ErrForgotten
	}
	return err
}
