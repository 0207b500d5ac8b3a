package health

import (
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// RecordStoreLatency takes NodeReport.store_latency, which may be nil.
func (l *Latency) RecordStoreLatency(report *seguepb.StoreLatency) { l.store = report }

// IsObserverSlow reports whether the observerLatency of EjectSlowNodes can hide a slow node on the leader's host.
func IsObserverSlow(observerLatency time.Duration) bool { return observerLatency > slowMargin }

// GetStoreDelay returns the duration of the node's requests to the store if its peers' are much faster, or else 0.
func (l *Latency) GetStoreDelay() time.Duration { return l.storeDelay }

// compareStoreLatencies sets storeDelay. It compares a node's fastest recent request with its peers' slow ones, so that
// neither noise nor the start or the end of a slowness of the store itself distinguishes a node.
func compareStoreLatencies(peers []*Latency) {
	var highLatencies []time.Duration
	for _, peer := range peers {
		if peer.store != nil {
			highLatencies = append(highLatencies, time.Duration(peer.store.GetHighUs())*time.Microsecond)
		}
	}
	slices.Sort(highLatencies)
	for _, peer := range peers {
		peer.storeDelay = time.Duration(peer.store.GetLowUs()) * time.Microsecond
		if peer.store == nil || !isMuchSlower(peer.storeDelay, highLatencies[(len(highLatencies)-1)/2]) {
			peer.storeDelay = 0
		}
	}
}
