package node

import (
	"strconv"
	"strings"
)

// OutdatedProxiesValue names the etcd value that lists the proxies which do not reach the leader, and know no replica
// of some shard. It has their incarnations in decimal, separated by spaces.
const OutdatedProxiesValue = "outdated-proxies"

// EncodeIncarnations returns the content of OutdatedProxiesValue.
func EncodeIncarnations(incarnations []uint64) (data []byte) {
	for _, incarnation := range incarnations {
		data = append(strconv.AppendUint(data, incarnation, 10), ' ')
	}
	return data
}

// DecodeIncarnations omits invalid entries.
func DecodeIncarnations(data []byte) (incarnations []uint64) {
	for text := range strings.FieldsSeq(string(data)) {
		if incarnation, err := strconv.ParseUint(text, 10, 64); err == nil {
			incarnations = append(incarnations, incarnation)
		}
	}
	return incarnations
}
