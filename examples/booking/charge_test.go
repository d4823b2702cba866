package booking_test

import (
	"testing"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"

	"github.com/keelwright/keelwright/examples/booking/billingpb"
)

func TestANegativeChargeRaisesNoCredit(t *testing.T) {
	for _, version := range []string{"before", "after"} {
		t.Run(version, func(t *testing.T) {
			t.Parallel()
			conn := get(grpc.NewClient(startHarbor(t, version).address["billing"], grpc.WithTransportCredentials(insecure.NewCredentials())))
			defer conn.Close()
			_, err := billingpb.NewBillingClient(conn).Charge(t.Context(), &billingpb.ChargeRequest{Booking: "refund", Customer: "broke", Amount: -100})
			if status.Code(err) != codes.InvalidArgument {
				t.Errorf("Charge returned %v", err)
			}
		})
	}
}
