package rollout

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestKubernetesRollbackNeedsTemplatesThatAreOlderThanThePods(t *testing.T) {
	// The revisions were created in this order. The last follows a downgrade.
	generations := []uint32{1, 3, 3, 1}
	newObject := func(kind string, revisionIndex int) (object kubernetesObject) {
		name := fmt.Sprint("revision-", revisionIndex)
		object.Kind, object.Metadata.Name, object.Status.UpdateRevision = kind, name, name
		object.Metadata.CreationTimestamp = time.Unix(int64(revisionIndex), 0)
		object.Metadata.Labels = map[string]string{
			roleLabel: "query", generationLabel: fmt.Sprint(generations[revisionIndex]), revisionLabel: name,
		}
		return object
	}
	for name, test := range map[string]struct {
		revisionCount, templateIndex int
		podIndexes                   []int
		expectedProblem              string
	}{
		"halted generation":      {2, 1, []int{0, 1}, "is not older than pod"},
		"halted build":           {3, 2, []int{1, 2}, "is not older than pod"},
		"completed upgrade":      {2, 1, []int{1, 1}, "every pod has the newest template"},
		"earlier halted release": {3, 1, []int{0, 2}, "is not older than pod"},
		"earlier generation":     {2, 0, []int{0, 1}, ""},
		"earlier build":          {3, 1, []int{1, 2}, ""},
		"completed rollback":     {3, 1, []int{1, 1}, ""},
		"new template":           {4, 3, []int{2, 3}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			platform := &KubernetesPlatform{
				generation: generations[test.templateIndex],
				objects:    []kubernetesObject{newObject("StatefulSet", test.templateIndex)},
			}
			for _, index := range test.podIndexes {
				platform.objects = append(platform.objects, newObject("Pod", index))
			}
			var revisions []kubernetesObject
			for index := range test.revisionCount {
				revisions = append(revisions, newObject("ControllerRevision", index))
			}
			problem := platform.findRollbackProblem(revisions)
			require.Equal(t, test.expectedProblem == "", problem == "", problem)
			require.Contains(t, problem, test.expectedProblem)
		})
	}
}
