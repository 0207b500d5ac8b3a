package rollout

import (
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/ops/admin"
)

// The labels that deploy/helm/segue sets on each StatefulSet and pod.
const (
	roleLabel       = "app.kubernetes.io/component"
	generationLabel = "segue.io/generation"
	// revisionLabel is set by Kubernetes, to the name of a pod's ControllerRevision.
	revisionLabel   = "controller-revision-hash"
	releaseSelector = "app.kubernetes.io/name=segue,app.kubernetes.io/instance="
)

const (
	containerName = "segue"
	// programTimeout bounds one call of kubectl or helm. Nodes may be drained meanwhile.
	programTimeout = 30 * time.Second
	// listingLifetime bounds the rate of kubectl calls.
	listingLifetime     = 500 * time.Millisecond
	kubectlAttemptCount = 5
	kubectlRetryDelay   = 500 * time.Millisecond
	// maxContainerRestartCount bounds the crashes of a pod of the target during one rollout.
	maxContainerRestartCount = 3
)

// KubernetesConfig describes a Helm release whose StatefulSets already have the target's pod templates. Their update
// strategy is OnDelete, so a pod changes only when the rollout deletes it.
type KubernetesConfig struct {
	Release string
	// Namespace and Context default to those of the kubeconfig.
	Namespace, Context string
	OnProgress         func(message string)
}

// KubernetesPlatform is the Platform of a KubernetesConfig. It runs kubectl.
type KubernetesPlatform struct {
	config     KubernetesConfig
	generation uint32
	// objects are the release's StatefulSets and pods at listingTime.
	objects     []kubernetesObject
	listingTime time.Time
	// firstRestartCounts holds the container restarts of each pod at its first listing, by UID.
	firstRestartCounts map[string]int
}

// kubernetesObject has the fields of a StatefulSet, a pod or a ControllerRevision that a rollout reads.
type kubernetesObject struct {
	Kind string
	// Data is the template of a ControllerRevision.
	Data struct {
		Spec struct{ Template podSettings }
	}
	Metadata struct {
		Name, Namespace, UID, DeletionTimestamp string
		Generation                              int64
		Labels                                  map[string]string
	}
	Spec struct {
		Replicas       int
		UpdateStrategy struct{ Type string }
	}
	Status struct {
		ObservedGeneration int64
		UpdateRevision     string
		ContainerStatuses  []containerStatus
	}
}

type containerStatus struct {
	Name         string
	RestartCount int
	State        struct{ Running *struct{} }
}

// NewKubernetesPlatform reads the release, and changes nothing.
func NewKubernetesPlatform(ctx context.Context, config KubernetesConfig) (*KubernetesPlatform, error) {
	p := &KubernetesPlatform{config: config, firstRestartCounts: map[string]int{}}
	if err := p.refreshObjects(ctx); err != nil {
		return nil, err
	}
	var nodes []Node
	for _, set := range p.listStatefulSets() {
		if set.Spec.UpdateStrategy.Type != "OnDelete" {
			return nil, fmt.Errorf("StatefulSet %s has the update strategy %s, expected OnDelete",
				set.Metadata.Name, set.Spec.UpdateStrategy.Type)
		}
		nodes = append(nodes, Node{Role: set.getRole()})
		if set.getRole() == "coordinator" {
			p.generation = set.getGeneration()
		}
	}
	if p.generation == 0 {
		return nil, fmt.Errorf(
			"no StatefulSet of coordinators has the labels %s%s and %s; check --kubernetes and --namespace",
			releaseSelector,
			config.Release,
			generationLabel,
		)
	}
	return p, checkRoles(nodes, p.generation)
}

// GetGeneration returns the generation of the release's pod templates.
func (p *KubernetesPlatform) GetGeneration() uint32 { return p.generation }

func (o kubernetesObject) getRole() string { return o.Metadata.Labels[roleLabel] }

func (o kubernetesObject) getGeneration() uint32 {
	generation, _ := strconv.ParseUint(o.Metadata.Labels[generationLabel], 10, 32)
	return uint32(generation)
}

func (p *KubernetesPlatform) listStatefulSets() []kubernetesObject {
	return slices.DeleteFunc(slices.Clone(p.objects), func(object kubernetesObject) bool {
		return object.Kind != "StatefulSet"
	})
}

// findPod returns the zero object if the pod does not exist.
func (p *KubernetesPlatform) findPod(name string) kubernetesObject {
	for _, object := range p.objects {
		if object.Kind == "Pod" && object.Metadata.Name == name {
			return object
		}
	}
	return kubernetesObject{}
}

func (p *KubernetesPlatform) runKubectl(ctx context.Context, input string, arguments ...string) ([]byte, error) {
	flags := []string{"--namespace=" + p.config.Namespace, "--context=" + p.config.Context}
	return runProgram(ctx, "kubectl", input, flags, arguments...)
}

// runProgram returns the program's output. Its error omits flags.
func runProgram(ctx context.Context, program, input string, flags []string, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, programTimeout, fmt.Errorf("no result within %s", programTimeout))
	defer cancel()
	command := exec.CommandContext(ctx, program, append(flags, arguments...)...)
	// The operator's preferences can change the defaults of kubectl's flags. A credential plugin can outlive kubectl.
	command.Env, command.WaitDelay = append(os.Environ(), "KUBERC=off"), programTimeout
	var errorOutput bytes.Buffer
	command.Stdin, command.Stderr = strings.NewReader(input), &errorOutput
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf(
			"%s %s: %w: %s",
			program,
			strings.Join(arguments, " "),
			cmp.Or(context.Cause(ctx), err),
			bytes.TrimSpace(errorOutput.Bytes()),
		)
	}
	return output, nil
}

// refreshObjects waits until the StatefulSet controller has seen each pod template, since status.updateRevision
// names the previous one until then.
func (p *KubernetesPlatform) refreshObjects(ctx context.Context) error {
	for failureCount := 0; time.Since(p.listingTime) > listingLifetime; {
		output, err := p.runKubectl(ctx, "",
			"get", "statefulsets,pods", "--output=json", "--selector="+releaseSelector+p.config.Release)
		var list struct{ Items []kubernetesObject }
		if err == nil {
			err = json.Unmarshal(output, &list)
		}
		isUnobserved := func(object kubernetesObject) bool {
			return object.Kind == "StatefulSet" && object.Status.ObservedGeneration < object.Metadata.Generation
		}
		if err == nil && !slices.ContainsFunc(list.Items, isUnobserved) {
			p.objects, p.listingTime = list.Items, time.Now()
			return nil
		}
		if err == nil {
			p.config.OnProgress("waiting: the StatefulSet controller has not seen the latest change")
		} else if failureCount++; failureCount == kubectlAttemptCount {
			return err
		}
		if err := syncutil.SleepOrError(ctx, kubectlRetryDelay); err != nil {
			return err
		}
	}
	return nil
}

// AddNodes implements Platform. The release has created the StatefulSet of the new role.
func (p *KubernetesPlatform) AddNodes(context.Context) error { return nil }

// ListNodes implements Platform.
func (p *KubernetesPlatform) ListNodes(ctx context.Context, status *seguepb.ClusterStatus) (nodes []Node, err error) {
	if err := p.refreshObjects(ctx); err != nil {
		return nil, err
	}
	for _, set := range p.listStatefulSets() {
		isRetired := !hasRole(p.generation, set.getRole())
		if !isRetired && set.getGeneration() != p.generation {
			return nil, fmt.Errorf("StatefulSet %s has generation %d, expected %d; the release has changed",
				set.Metadata.Name, set.getGeneration(), p.generation)
		}
		for ordinal := range set.Spec.Replicas {
			node := Node{ID: fmt.Sprintf("%s-%d", set.Metadata.Name, ordinal), Role: set.getRole()}
			pod := p.findPod(node.ID)
			node.IsStopping = pod.Metadata.DeletionTimestamp != ""
			if registered := admin.FindNode(status, node.ID); pod.isRunning() &&
				registered.GetRegistration().GetGeneration() == pod.getGeneration() {
				node.Status = registered
			}
			if isRetired {
				node.Action = Retire
			} else if pod.Kind != "" && pod.Metadata.Labels[revisionLabel] != set.Status.UpdateRevision {
				node.Action = Restart
			}
			nodes = append(nodes, node)
		}
	}
	return nodes, nil
}

// getServerStatus returns the zero status before the kubelet has set one. A pod can also have injected containers.
func (o kubernetesObject) getServerStatus() containerStatus {
	for _, status := range o.Status.ContainerStatuses {
		if status.Name == containerName {
			return status
		}
	}
	return containerStatus{}
}

func (o kubernetesObject) isRunning() bool { return o.getServerStatus().State.Running != nil }

// StopNodes implements Platform. It deletes the StatefulSet of a retired role once each of its running pods has a permit.
func (p *KubernetesPlatform) StopNodes(ctx context.Context, nodes []Node) error {
	for _, node := range selectNodes(nodes, Restart) {
		if err := p.deletePod(ctx, p.findPod(node.ID)); err != nil {
			return err
		}
	}
	for _, set := range p.listStatefulSets() {
		isWaiting := func(pod kubernetesObject) bool {
			return pod.Kind == "Pod" && pod.getRole() == set.getRole() && pod.isRunning() &&
				!slices.ContainsFunc(nodes, func(node Node) bool { return node.ID == pod.Metadata.Name })
		}
		if hasRole(p.generation, set.getRole()) || slices.ContainsFunc(p.objects, isWaiting) {
			continue
		}
		p.listingTime = time.Time{}
		p.config.OnProgress("delete StatefulSet " + set.Metadata.Name)
		_, err := p.runKubectl(
			ctx,
			"",
			"delete",
			"statefulset",
			set.Metadata.Name,
			"--wait=false",
			"--ignore-not-found",
		)
		if err != nil {
			return err
		}
	}
	return nil
}

// deletePod has a precondition on the UID, so that an outdated listing cannot delete the pod's successor.
func (p *KubernetesPlatform) deletePod(ctx context.Context, pod kubernetesObject) error {
	p.listingTime = time.Time{}
	p.config.OnProgress("restart " + pod.Metadata.Name)
	options := fmt.Sprintf(`{"apiVersion":"v1","kind":"DeleteOptions","preconditions":{"uid":%q}}`, pod.Metadata.UID)
	path := fmt.Sprintf("/api/v1/namespaces/%s/pods/%s", pod.Metadata.Namespace, pod.Metadata.Name)
	_, err := p.runKubectl(ctx, options, "delete", "--raw="+path, "--filename=-")
	if err != nil && p.refreshObjects(ctx) == nil && p.findPod(pod.Metadata.Name).Metadata.UID != pod.Metadata.UID {
		return nil
	}
	return err
}

// SuperviseNodes implements Platform. The kubelet restarts a container with its pod's image, so an outdated pod that
// does not run is deleted here: it can get no permit.
func (p *KubernetesPlatform) SuperviseNodes(ctx context.Context, isRestarting bool) error {
	nodes, err := p.ListNodes(ctx, nil)
	if err != nil || !isRestarting {
		return err
	}
	for _, node := range nodes {
		pod := p.findPod(node.ID)
		if node.Action == Restart && !node.IsStopping && !pod.isRunning() {
			return p.deletePod(ctx, pod)
		}
		if node.Action != Keep || pod.getServerStatus().Name == "" {
			continue
		}
		restartCount := pod.getServerStatus().RestartCount
		if firstCount, isKnown := p.firstRestartCounts[pod.Metadata.UID]; !isKnown {
			p.firstRestartCounts[pod.Metadata.UID] = restartCount
		} else if restartCount-firstCount >= maxContainerRestartCount {
			return fmt.Errorf("%w: pod %s has crashed %d times; run `kubectl logs --previous %[2]s`",
				ErrHalted, node.ID, restartCount)
		}
	}
	return nil
}
