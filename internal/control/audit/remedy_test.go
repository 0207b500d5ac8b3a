package audit

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestCopyThatLacksSchemaChangesHasNoRemedy(t *testing.T) {
	for _, lacksSchemaChanges := range []bool{false, true} {
		damage := catalog.Damage{HasOutdatedCopy: true, LacksSchemaChanges: lacksSchemaChanges}
		planned := (&Auditor{}).planRestoration(damage, &seguepb.CollectionRecord{})
		require.Equal(t, lacksSchemaChanges, planned.apply == nil, planned.Remedy)
	}
}
