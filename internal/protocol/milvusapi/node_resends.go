package milvusapi

import (
	"context"
	"encoding/binary"
	"errors"
	"strconv"
	"strings"
)

var errEqualNodeWrite = NewError(ErrOutcomeUnknown, "this call may be the resend of an equal write with its client "+
	"identifier and timestamp, which was applied, and whose rows have changed since; to apply it again, repeat it")

// findNodeCallKey returns the call key of the Node SDK, or "". Only that SDK keeps its identifier and timestamp
// in a resend. Its calls within a millisecond share the key, so it must not be used with automatic IDs.
func findNodeCallKey(ctx context.Context) string {
	if !strings.Contains(getHeader(ctx, "user-agent"), "grpc-node") {
		return ""
	}
	identifier, timestamp := getHeader(ctx, "identifier"), getHeader(ctx, "client-request-unixmsec")
	number, err := strconv.ParseInt(identifier, 10, 64)
	if err != nil || number < minClientIdentifier || timestamp == "" {
		return ""
	}
	return "node:" + identifier + ":" + timestamp
}

// markNodeWrite lets a lookup find the first attempt of request behind a load balancer that causes its delivery notice.
// hash covers the content and the call key. In a former target, an equal call to that target's own name has it too, so
// only the marker, which has the requested name, counts there after a notice.
func (s *Server) markNodeWrite(request *WriteRequest, hash uint64) {
	name := GetRequestedName(request.Collection)
	if lookup, isLookup := s.backend.(*lookupBackend); isLookup && lookup.formerName != "" {
		name = lookup.formerName
	} else {
		request.IgnoresDeliveryNotices = true
	}
	request.CallHash = hashCall("node:"+strconv.FormatUint(hash, 10), name, request.Collection)
}

// findMarkedNodeWrite returns ErrEqualWrite if the former target of a lookup has the marker of markNodeWrite.
func findMarkedNodeWrite(ctx context.Context, backend ResendBackend, lookup *WriteRequest) error {
	if lookup.CallHash == 0 || len(lookup.ExcludedContentHashes) == 0 {
		return nil
	}
	isLogged, err := backend.FindCall(ctx, &WriteRequest{
		Collection:             lookup.Collection,
		CallHash:               lookup.CallHash,
		NeedsDeliveryNotice:    true,
		IgnoresDeliveryNotices: true,
	}, "")
	if isLogged {
		return ErrEqualWrite
	}
	return err
}

// writeForNode logs request once for callKey. If the client's clock is frozen, a new call has the key of an earlier
// one. So a call whose ID is already logged succeeds only if request is in effect.
func (s *Server) writeForNode(ctx context.Context, callKey string, request *WriteRequest) error {
	history, id := getConnectionHistory(ctx), deriveResendID(callKey, request.Collection, request.getSentMutation())
	prefix := binary.LittleEndian.Uint64(id[:])
	request.NeedsDeliveryNotice = true
	s.markNodeWrite(request, prefix)
	if s.isLookup() {
		_, err := s.writeExcludingHashes(ctx, request, prefix, []uint64{prefix})
		return err
	}
	if reusesID := history.recordNodeWrite(callKey, id); reusesID || history.hasRefusedHash(prefix) {
		_, err := s.backend.Write(ctx, request)
		return err
	}
	request.ResendID, request.ContentHash = id, prefix
	wasLogged, err := s.hasLoggedPart(ctx, request, "")
	if err != nil {
		return err
	}
	// This also completes an attempt that only some logs have.
	if _, err = s.backend.Write(ctx, request); err == nil && wasLogged {
		err = s.writeIfInEffect(ctx, request.copyContent(), errEqualNodeWrite)
	}
	if err == nil {
		history.recordNodeSuccess(id)
	} else if errors.Is(err, errEqualNodeWrite) {
		s.call.matchedHashes = append(s.call.matchedHashes, prefix)
	}
	return err
}
