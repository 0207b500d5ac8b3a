package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
)

// Earlier releases send and expect exactly these headers.
func TestAttemptOptionsKeepTheirHeaders(t *testing.T) {
	markers := []string{"0123456789abcdef", "fedcba9876543210"}
	markerIDs := []chunk.RequestID{chunk.RequestID([]byte(markers[0])), chunk.RequestID([]byte(markers[1]))}
	for _, test := range []struct {
		options  attemptOptions
		expected metadata.MD
	}{
		{attemptOptions{}, nil},
		{attemptOptions{operation: operationNotice}, metadata.Pairs("segue-delivery-notice", "1")},
		{attemptOptions{operation: operationFindUndelivered}, metadata.Pairs("segue-undelivered-lookup", "1")},
		{attemptOptions{operation: operationAddPendingResponse}, metadata.Pairs("segue-pending-response", "1")},
		{attemptOptions{operation: operationFindPendingResponse}, metadata.Pairs("segue-pending-response", "2")},
		{attemptOptions{hasSingleSender: true}, metadata.Pairs("segue-single-sender", "1")},
		{attemptOptions{markerIDs: markerIDs}, metadata.MD{"segue-marker-bin": markers}},
		{attemptOptions{paddingVersion: 2}, metadata.Pairs("segue-padding-version", "2")},
		{attemptOptions{checksFilters: true}, metadata.Pairs("segue-checked-revocation", "0")},
		{attemptOptions{checksFilters: true, checkedRevocation: 7}, metadata.Pairs("segue-checked-revocation", "7")},
		{
			attemptOptions{dryRunToken: &seguepb.AppendToken{Term: 5}},
			metadata.Pairs("segue-dry-run-term", "5", "segue-dry-run-count", "0"),
		},
		{
			attemptOptions{isBlind: true, startTime: 9, reservationTimeout: 3 * time.Second},
			metadata.Pairs("segue-blind", "1", "segue-start-time", "9", "segue-reservation-timeout", "3000000000"),
		},
	} {
		headers, _ := metadata.FromOutgoingContext(test.options.addHeaders(t.Context()))
		require.Equal(t, test.expected, headers)
		require.Equal(t, test.options, decodeAttemptOptions(metadata.NewIncomingContext(t.Context(), headers)))
	}
}
