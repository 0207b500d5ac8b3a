package milvusapi

import (
	"context"
	"math/bits"
	"math/rand/v2"
	"strconv"
	"strings"
	"time"
)

// The Go SDK calls Connect before it caches any schema, and sends the resulting identifier with each call. That
// identifier has the directory's revision, so no schema in the client's cache is from before that revision.
//
// From its highest bit, it consists of revisionFlag, the bit length of the revision, the revision, and random bits.
// d58eb88 issues no identifier with that flag, and only needs those that it receives to be distinct.
const (
	revisionFlag = 1 << 62
	// payloadBits is the width of the revision and the random bits.
	payloadBits = 56
	// connectRefreshTimeout bounds the wait of Connect for current names.
	connectRefreshTimeout = 2 * time.Second
)

func newGoIdentifier(revision uint64) int64 {
	revision = min(revision, 1<<payloadBits-1)
	revisionBits := uint64(bits.Len64(revision))
	randomBits := payloadBits - revisionBits
	return int64(revisionFlag | revisionBits<<payloadBits | revision<<randomBits | rand.Uint64N(1<<randomBits))
}

// getConnectRevision returns the directory revision in the identifier of the call of ctx, or 0 if it has none.
func getConnectRevision(ctx context.Context) uint64 {
	identifier, _ := strconv.ParseUint(getHeader(ctx, "identifier"), 10, 64)
	// The subtraction wraps around for an identifier without the flag.
	revisionBits := (identifier - revisionFlag) >> payloadBits
	if revisionBits > payloadBits {
		return 0
	}
	return identifier & (1<<payloadBits - 1) >> (payloadBits - revisionBits)
}

// isGoSDKCall is false for other programs that use grpc-go, which send neither header.
func isGoSDKCall(ctx context.Context) bool {
	return strings.Contains(getHeader(ctx, userAgentHeader), "grpc-go") &&
		(getHeader(ctx, "identifier") != "" || getHeader(ctx, "client-request-unixmsec") != "")
}

// issueGoIdentifier works without log owners too, since an outdated revision only causes refusals.
func (s *Server) issueGoIdentifier(ctx context.Context) int64 {
	ctx, cancel := context.WithTimeout(ctx, connectRefreshTimeout)
	defer cancel()
	_ = s.backend.RefreshNames(ctx, "")
	return newGoIdentifier(s.backend.GetRouting().GetDirectoryRevision())
}

// requireNamesOfConnect precedes a description. During a change of names, the proxy that has answered the client's
// Connect can be ahead of this one.
func (s *Server) requireNamesOfConnect(ctx context.Context) error {
	if revision := getConnectRevision(ctx); revision > 0 {
		return s.backend.RequireNames(ctx, revision)
	}
	return nil
}
