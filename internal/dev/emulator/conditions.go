// Package emulator holds the infrastructure of a development cluster: an S3 object store with
// adjustable conditions, an embedded etcd, a TCP balancer, and a relay that partitions nodes.
package emulator

import (
	"cmp"
	"fmt"
	"math"
	"math/rand/v2"
	"time"
)

// Conditions are the object store's run-time controls. The zero value is an unthrottled store.
type Conditions struct {
	// MiBPerSecond is shared by all clients and both directions; 0 is unlimited.
	MiBPerSecond float64 `json:"mib_per_second"`
	// ConnectionMiBPerSecond limits each request; 0 is unlimited. S3 gives about 90.
	ConnectionMiBPerSecond float64 `json:"connection_mib_per_second"`
	// The first byte of a response is delayed by a log-normal time with these percentiles.
	LatencyP50Milliseconds float64 `json:"latency_p50_ms"`
	LatencyP99Milliseconds float64 `json:"latency_p99_ms"`
	// ErrorFraction of the requests get 503 SlowDown and are not applied.
	ErrorFraction float64 `json:"error_fraction"`
	// LostResponseFraction of the requests are applied, and their connection closes without a response.
	LostResponseFraction float64 `json:"lost_response_fraction"`
	// EmptyResponseFraction of the requests that create an object get status 200 without a result, and are not applied.
	EmptyResponseFraction float64 `json:"empty_response_fraction"`
	// CorruptUploadFraction of the uploads have one bit inverted before the store verifies them.
	CorruptUploadFraction float64 `json:"corrupt_upload_fraction"`
	// Listings omit the objects that were written, and include those that were deleted, within ListingLagSeconds.
	ListingLagSeconds float64 `json:"listing_lag_seconds"`
	// Every upload to a key that contains RefusedUploadKeyPart, if that is not empty, gets 503 SlowDown.
	RefusedUploadKeyPart string `json:"refused_upload_key_part,omitempty"`
	// Outage closes the connection of every request without applying it.
	Outage bool `json:"outage"`
}

// NewS3Conditions returns a store with the latency of S3 Standard and the given bandwidth.
func NewS3Conditions(mibPerSecond float64) Conditions {
	return Conditions{MiBPerSecond: mibPerSecond, LatencyP50Milliseconds: 15, LatencyP99Milliseconds: 120}
}

// Validate returns an error that names the first value outside its range.
func (c Conditions) Validate() error {
	switch {
	case !(c.MiBPerSecond >= 0):
		return fmt.Errorf("mib_per_second is %g, expected at least 0", c.MiBPerSecond)
	case !(c.ConnectionMiBPerSecond >= 0):
		return fmt.Errorf("connection_mib_per_second is %g, expected at least 0", c.ConnectionMiBPerSecond)
	case !(c.LatencyP50Milliseconds >= 0 && c.LatencyP99Milliseconds >= c.LatencyP50Milliseconds):
		return fmt.Errorf(
			"latency p50 is %g ms and p99 is %g ms, expected 0 <= p50 <= p99",
			c.LatencyP50Milliseconds,
			c.LatencyP99Milliseconds,
		)
	case c.LatencyP50Milliseconds == 0 && c.LatencyP99Milliseconds > 0:
		return fmt.Errorf("latency p50 is 0, expected a positive value when p99 is %g ms", c.LatencyP99Milliseconds)
	case !(c.ListingLagSeconds >= 0):
		return fmt.Errorf("listing_lag_seconds is %g, expected at least 0", c.ListingLagSeconds)
	}
	return cmp.Or(
		checkFraction("error_fraction", c.ErrorFraction),
		checkFraction("lost_response_fraction", c.LostResponseFraction),
		checkFraction("empty_response_fraction", c.EmptyResponseFraction),
		checkFraction("corrupt_upload_fraction", c.CorruptUploadFraction),
	)
}

func checkFraction(name string, value float64) error {
	if !(value >= 0 && value <= 1) {
		return fmt.Errorf("%s is %g, expected a value in [0, 1]", name, value)
	}
	return nil
}

// normalP99 is the 99th percentile of the standard normal distribution.
const normalP99 = 2.3263

// getLatency maps a standard normal value to a first-byte latency.
func (c Conditions) getLatency(normal float64) time.Duration {
	if c.LatencyP50Milliseconds == 0 {
		return 0
	}
	deviation := math.Log(c.LatencyP99Milliseconds/c.LatencyP50Milliseconds) / normalP99
	return time.Duration(c.LatencyP50Milliseconds * math.Exp(deviation*normal) * float64(time.Millisecond))
}

func drawWithProbability(probability float64) bool { return rand.Float64() < probability }

// Counters are totals since the store's process started.
type Counters struct {
	GetCount          uint64 `json:"get_count"`
	PutCount          uint64 `json:"put_count"`
	DeleteCount       uint64 `json:"delete_count"`
	ListCount         uint64 `json:"list_count"`
	ErrorCount        uint64 `json:"error_count"`
	LostResponseCount uint64 `json:"lost_response_count"`
	// EmptyResponseCount includes EmptyCompletionCount, the completions of multipart uploads.
	EmptyResponseCount   uint64 `json:"empty_response_count"`
	EmptyCompletionCount uint64 `json:"empty_completion_count"`
	CorruptUploadCount   uint64 `json:"corrupt_upload_count"`
	ReceivedBytes        uint64 `json:"received_bytes"`
	SentBytes            uint64 `json:"sent_bytes"`
}

// StoreStatus is the response of the store's control endpoint.
type StoreStatus struct {
	Conditions Conditions `json:"conditions"`
	Counters   Counters   `json:"counters"`
}
