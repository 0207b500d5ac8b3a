package milvusapi

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/unary"
)

// A Go client has refreshed its schema once DescribeCollection has followed a refusal. Each stage leaves a marker,
// which the proxies share, since a balancer can send each call to another one. Its value is the time, on the client's
// clock, before which a request may have the earlier schema. A lost marker only causes another refusal.
const refusalStage, descriptionStage = "refusal", "description"

const (
	// maxBuildDuration is how long after the first refused request another goroutine may finish one from the earlier
	// schema. It is below the 200 ms after which the Go client repeats a request, which must then be accepted.
	maxBuildDuration = 190 * time.Millisecond
	// requestTimeCheckDuration bounds the refusals of a client whose clock has been set back.
	requestTimeCheckDuration = time.Minute
	// markerTimeout bounds the delay of a call while the markers are unavailable.
	markerTimeout        = time.Second
	maxCachedMarkerCount = 1 << 15
	// balancedClientIdentifier is shared by the clients without an identifier whose connections are a balancer's.
	balancedClientIdentifier = -1
)

// MarkerBackend is a Backend that shares small values among the proxies for some minutes. It can lose them.
type MarkerBackend interface {
	StoreMarker(ctx context.Context, collection *Collection, key uint64, value int64)
	FindMarker(ctx context.Context, collection *Collection, key uint64) (value int64, isFound bool)
}

type cachedMarker struct {
	minRequestUnixMs int64
	cacheTime        time.Time
}

// schemaRefreshes caches the markers that this proxy has stored or found. The zero value is empty.
type schemaRefreshes struct {
	mutex   sync.Mutex
	markers map[uint64]cachedMarker
}

func (r *schemaRefreshes) getMarker(key uint64) (marker cachedMarker, isFound bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	marker, isFound = r.markers[key]
	return marker, isFound
}

// addMarker returns the marker of key, which keeps an earlier value.
func (r *schemaRefreshes) addMarker(key uint64, minRequestUnixMs int64) cachedMarker {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if _, isFound := r.markers[key]; !isFound {
		if r.markers == nil || len(r.markers) >= maxCachedMarkerCount {
			r.markers = map[uint64]cachedMarker{}
		}
		r.markers[key] = cachedMarker{minRequestUnixMs, time.Now()}
	}
	return r.markers[key]
}

// schemaRefresh is that of one client, since the requested name last passed to collection.
type schemaRefresh struct {
	server           *Server
	collection       *Collection
	clientIdentifier int64
}

// findSchemaRefresh returns nil unless the call of ctx is from the Go client.
func (s *Server) findSchemaRefresh(ctx context.Context, collection *Collection) *schemaRefresh {
	identifier := getClientIdentifier(ctx)
	if identifier == 0 && identifyResendingSDK(ctx) == goSDK {
		// With DisableConn, it never calls Connect.
		identifier = getConnectionHistory(ctx).getConnectionIdentifier()
		if unary.HasPushSetting(ctx) {
			identifier = balancedClientIdentifier
		}
	}
	if identifier == 0 || !strings.Contains(getHeader(ctx, "user-agent"), "grpc-go") {
		return nil
	}
	return &schemaRefresh{s, collection, identifier}
}

// getRequestUnixMs returns the time at which an SDK has finished building the request of ctx, or 0.
func getRequestUnixMs(ctx context.Context) int64 {
	unixMs, _ := strconv.ParseInt(getHeader(ctx, "client-request-unixmsec"), 10, 64)
	return unixMs
}

// precedesRequest reports whether the request of ctx counts as built after the refresh.
func (r *schemaRefresh) precedesRequest(ctx context.Context) bool {
	marker, isDescribed := r.findMarker(ctx, descriptionStage)
	unixMs := getRequestUnixMs(ctx)
	return isDescribed &&
		(unixMs == 0 || unixMs >= marker.minRequestUnixMs || time.Since(marker.cacheTime) > requestTimeCheckDuration)
}

func (r *schemaRefresh) recordRefusal(ctx context.Context) {
	r.storeMarker(ctx, refusalStage, getRequestUnixMs(ctx)+maxBuildDuration.Milliseconds())
}

func (r *schemaRefresh) recordDescription(ctx context.Context) {
	if refusal, isRefused := r.findMarker(ctx, refusalStage); isRefused {
		r.storeMarker(ctx, descriptionStage, max(refusal.minRequestUnixMs, getRequestUnixMs(ctx)))
	}
}

func (r *schemaRefresh) deriveKey(stage string) uint64 {
	record, name := r.collection.GetCollection(), GetRequestedName(r.collection)
	digest := sha256.Sum256(fmt.Appendln(nil, stage, r.clientIdentifier, record.GetId(), name, catalog.GetNameVersion(record, name)))
	return binary.LittleEndian.Uint64(digest[:])
}

func (r *schemaRefresh) findMarker(ctx context.Context, stage string) (cachedMarker, bool) {
	key := r.deriveKey(stage)
	marker, isCached := r.server.schemaRefreshes.getMarker(key)
	if backend, sharesMarkers := r.server.backend.(MarkerBackend); sharesMarkers && !isCached {
		ctx, cancel := context.WithTimeout(ctx, markerTimeout)
		defer cancel()
		if value, isFound := backend.FindMarker(ctx, r.collection, key); isFound {
			return r.server.schemaRefreshes.addMarker(key, value), true
		}
	}
	return marker, isCached
}

// storeMarker keeps an earlier value, and shares it again, since it may have expired.
func (r *schemaRefresh) storeMarker(ctx context.Context, stage string, minRequestUnixMs int64) {
	marker, isFound := r.findMarker(ctx, stage)
	if !isFound {
		marker = r.server.schemaRefreshes.addMarker(r.deriveKey(stage), minRequestUnixMs)
	}
	if backend, sharesMarkers := r.server.backend.(MarkerBackend); sharesMarkers {
		ctx, cancel := context.WithTimeout(ctx, markerTimeout)
		defer cancel()
		backend.StoreMarker(ctx, r.collection, r.deriveKey(stage), marker.minRequestUnixMs)
	}
}
