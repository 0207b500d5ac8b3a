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
// From its highest bit, it consists of revisionFlag, the bit length of the revision, the revision, a hash of the bucket's
// origin, and random bits. A restored bucket repeats revisions, and has another origin. The revision has one leading zero,
// except in an identifier from before 0.7.0, which lacks that hash.
// d58eb88 issues no identifier with that flag, and only needs those that it receives to be distinct.
const (
	revisionFlag = 1 << 62
	// payloadBits is the width of the revision, the hash and the random bits.
	payloadBits   = 56
	maxOriginBits = 16
	// connectRefreshTimeout bounds the wait of Connect for current names.
	connectRefreshTimeout = 2 * time.Second
)

// encodeOrigin returns the hash at its position within the lowest bitCount bits of an identifier, and the number of random
// bits below it.
func encodeOrigin(originHash, bitCount uint64) (encodedHash, randomBits uint64) {
	originBits := min(maxOriginBits, bitCount/2)
	randomBits = bitCount - originBits
	return originHash & (1<<originBits - 1) << randomBits, randomBits
}

func newGoIdentifier(revision, originHash uint64) int64 {
	revision = min(revision, 1<<(payloadBits-1)-1)
	revisionBits := uint64(bits.Len64(revision)) + 1
	origin, randomBits := encodeOrigin(originHash, payloadBits-revisionBits)
	payload := revision<<(payloadBits-revisionBits) | origin | rand.Uint64N(1<<randomBits)
	return int64(revisionFlag | revisionBits<<payloadBits | payload)
}

// parseConnectRevision returns the directory revision in an identifier, or 0 if it has none or is of another origin.
func parseConnectRevision(text string, originHash uint64) uint64 {
	identifier, _ := strconv.ParseUint(text, 10, 64)
	// The subtraction wraps around for an identifier without the flag.
	revisionBits := (identifier - revisionFlag) >> payloadBits
	if revisionBits > payloadBits {
		return 0
	}
	lowBits := payloadBits - revisionBits
	revision := identifier & (1<<payloadBits - 1) >> lowBits
	origin, randomBits := encodeOrigin(originHash, lowBits)
	hasOrigin := uint64(bits.Len64(revision)) < revisionBits
	if hasOrigin && identifier&(1<<lowBits-1)>>randomBits != origin>>randomBits {
		return 0
	}
	return revision
}

// getConnectRevision is parseConnectRevision for the call of ctx.
func (s *Server) getConnectRevision(ctx context.Context) uint64 {
	if !isGoSDKCall(ctx) {
		return 0
	}
	return parseConnectRevision(getHeader(ctx, "identifier"), s.backend.GetOriginHash())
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
	revision := s.backend.GetRouting().GetDirectoryRevision()
	if getHeader(ctx, "identifier") != "" {
		// UseDatabase connects again, and a request that was built before it can get the new identifier.
		revision = min(revision, s.getConnectRevision(ctx))
	}
	return newGoIdentifier(revision, s.backend.GetOriginHash())
}

// requireNamesOfConnect precedes a description. During a change of names, the proxy that has answered the client's
// Connect can be ahead of this one.
func (s *Server) requireNamesOfConnect(ctx context.Context) error {
	if revision := s.getConnectRevision(ctx); revision > 0 {
		return s.backend.RequireNames(ctx, revision)
	}
	return nil
}
