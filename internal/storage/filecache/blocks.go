package filecache

import (
	"fmt"
	"slices"

	"github.com/segue-db/segue/internal/format"
)

// BlockBytes is the unit of a BlockVerifier. It is the size of a page, so a check reads nothing more from the disk.
const BlockBytes = 4 << 10

// blockChecksums has, at index i, the checksum of the first i blocks of a mapping.
type blockChecksums []uint32

func newBlockChecksums(sizeBytes int) blockChecksums {
	return make(blockChecksums, 1, sizeBytes/BlockBytes+2)
}

func (b blockChecksums) getTotal() uint32 { return b[len(b)-1] }

// addPart adds the next bytes of the mapping. Only the last part may end within a block.
func (b *blockChecksums) addPart(part []byte) {
	for block := range slices.Chunk(part, BlockBytes) {
		*b = append(*b, format.UpdateChecksum(b.getTotal(), block))
	}
}

// BlockVerifier checks single values of some open files. It is safe for concurrent use.
type BlockVerifier struct {
	group    *Group
	mappings []entryMapping
}

type entryMapping struct {
	*mapping
	entry *entry
}

// NewBlockVerifier covers files, which belong to g, and the results of File.Derive so far.
func (g *Group) NewBlockVerifier(files ...*File) BlockVerifier {
	verifier := BlockVerifier{group: g}
	for _, file := range files {
		for _, mapped := range file.entry.listMappings() {
			verifier.mappings = append(verifier.mappings, entryMapping{mapped, file.entry})
		}
	}
	return verifier
}

// VerifyBytes returns ErrDamaged if data aliases a block that has changed since its file was opened. The group has
// then failed. It accepts data that is in none of the files. RunGuarded must enclose the call.
func (v BlockVerifier) VerifyBytes(data []byte) error {
	if len(data) == 0 {
		return nil
	}
	address := getAddress(data)
	for _, mapped := range v.mappings {
		if !mapped.containsAddress(address) {
			continue
		}
		offset := int(address - getAddress(mapped.data))
		first, end := offset/BlockBytes, (offset+len(data)+BlockBytes-1)/BlockBytes
		blocks := mapped.data[first*BlockBytes : min(end*BlockBytes, len(mapped.data))]
		if format.UpdateChecksum(mapped.blocks[first], blocks) != mapped.blocks[end] {
			cause := fmt.Errorf("the %d bytes at offset %d have another checksum", len(blocks), first*BlockBytes)
			v.group.recordDamage(mapped.entry.markDamaged(cause))
			return v.group.GetDamage()
		}
		break
	}
	return nil
}
