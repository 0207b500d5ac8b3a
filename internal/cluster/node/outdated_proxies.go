package node

import (
	"slices"
	"strconv"
	"strings"
)

// OutdatedProxiesValue names the etcd value that lists the proxies which do not reach the leader, and know no replica
// of some shard. It has that leader's epoch and then their incarnations, in decimal and separated by spaces.
// An incarnation after unverifiedPrefix is of a proxy whose routes the leader has never known. 0.8.0 ignores it.
const OutdatedProxiesValue = "outdated-proxies"

const unverifiedPrefix = "?"

// AppendUnverifiedIncarnations extends a result of EncodeIncarnations.
func AppendUnverifiedIncarnations(data []byte, incarnations []uint64) []byte {
	for _, incarnation := range incarnations {
		data = append(strconv.AppendUint(append(data, unverifiedPrefix...), incarnation, 10), ' ')
	}
	return data
}

// HasUnverifiedIncarnation reports whether AppendUnverifiedIncarnations has added incarnation to data.
func HasUnverifiedIncarnation(data []byte, incarnation uint64) bool {
	return slices.Contains(strings.Fields(string(data)), unverifiedPrefix+strconv.FormatUint(incarnation, 10))
}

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
