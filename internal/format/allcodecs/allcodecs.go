// Package allcodecs lists the codecs of the newest generation. A server of an older generation must not
// import it, so that it links no newer codec.
package allcodecs

import (
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/codec"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/index/indexv1"
	"github.com/segue-db/segue/internal/format/index/indexv2"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/record/recordv2"
	"github.com/segue-db/segue/internal/format/segment"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv2"
	"github.com/segue-db/segue/internal/format/tombstone"
	"github.com/segue-db/segue/internal/format/tombstone/tombstonev1"
	"github.com/segue-db/segue/internal/format/tombstone/tombstonev2"
)

// NewSet returns the codec of every version of each format, in ascending order of version.
func NewSet() codec.Set {
	return codec.Set{
		Segments:   format.Codecs[segment.Codec]{segmentv1.Codec{}, segmentv2.Codec{}},
		Records:    format.Codecs[record.Codec]{recordv1.Codec{}, recordv2.Codec{}},
		Indexes:    format.Codecs[index.Codec]{indexv1.Codec{}, indexv2.Codec{}},
		Tombstones: format.Codecs[tombstone.Codec]{tombstonev1.Codec{}, tombstonev2.Codec{}},
	}
}
