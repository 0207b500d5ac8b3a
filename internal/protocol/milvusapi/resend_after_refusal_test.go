package milvusapi

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func TestKnownBugResendAfterARefusalOnItsConnectionAppliesTwice(t *testing.T) {
	server, backend := newRowServer(t, true)
	// The first attempt is applied, and its response is lost with its connection.
	require.NoError(t, startSDK(t, server, "grpc-java").insertRow(1))
	successor := dialSDK(t, server, "grpc-java")
	// Another thread's equal call reaches the new connection before the SDK's resend.
	require.Equal(t, codes.DeadlineExceeded, status.Code(successor.insertRow(1)))
	require.NoError(t, backend.checkSingleRow())
	_ = successor.insertRow(1)
	knownbug.ExpectFailure(t, "BUG-2803", backend.checkSingleRow())
}
