package milvusapi

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The Go client's searches wait for the same description, and may have short timeouts.
func TestDescriptionAfterARefusalIsNotDelayed(t *testing.T) {
	server, _ := newTestServer(t, makeSchema())
	synctest.Test(t, func(t *testing.T) {
		ctx := addHeaders(t, "user-agent=grpc-go identifier=7 client-request-unixmsec=1000")
		refresh, startTime := server.findSchemaRefresh(ctx, &Collection{}), time.Now()
		refresh.recordRefusal(ctx)
		refresh.recordDescription(ctx)
		require.Zero(t, time.Since(startTime))
		require.True(t, refresh.precedesRequest(addHeaders(t, "client-request-unixmsec=1200")))
	})
}
