package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"time"
)

// callProcessor asks the card processor to authorize, capture or void the payment with our reference. The processor must
// treat a repeat as the same request, and must refuse to authorize what has been voided, even if the void came first.
func callProcessor(ctx context.Context, action, ref, card string, amount int64) error {
	ctx, cancel := context.WithTimeout(ctx, 30*time.Second)
	defer cancel()
	query := url.Values{"ref": {ref}, "card": {card}, "amount": {fmt.Sprint(amount)}}
	_, err := post(ctx, http.DefaultClient, os.Getenv("PROCESSOR")+"/"+action, query, http.StatusPaymentRequired)
	return err
}

// post returns the body of the answer, or errDeclined if that has the given status.
func post(ctx context.Context, client *http.Client, address string, query url.Values, declined int) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, "POST", "http://"+address+"?"+query.Encode(), nil)
	if err != nil {
		return nil, err
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	switch response.StatusCode {
	case http.StatusOK:
		return io.ReadAll(response.Body)
	case declined:
		return nil, errDeclined
	}
	return nil, fmt.Errorf("%s answered %s", address, response.Status)
}
