package node

import (
	"strconv"
	"strings"
)

// OutdatedProxiesValue names the etcd value that lists the proxies which do not reach the leader, and know no replica
// of some shard. It has that leader's epoch and then their incarnations, in decimal and separated by spaces.
const OutdatedProxiesValue = "outdated-proxies"

// EncodeIncarnations returns the content of OutdatedProxiesValue.
func EncodeIncarnations(epoch uint64, incarnations []uint64) (data []byte) {
	data = append(strconv.AppendUint(data, epoch, 10), ' ')
	for _, incarnation := range incarnations {
		data = append(strconv.AppendUint(data, incarnation, 10), ' ')
	}
	return data
}

// DecodeIncarnations omits invalid entries. epoch is 0 for an absent value.
func DecodeIncarnations(data []byte) (epoch uint64, incarnations []uint64) {
	for text := range strings.FieldsSeq(string(data)) {
		if number, err := strconv.ParseUint(text, 10, 64); err == nil && epoch == 0 {
			epoch = number
		} else if err == nil {
			incarnations = append(incarnations, number)
		}
	}
	return epoch, incarnations
}
