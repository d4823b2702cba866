package main

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// An object is what the tests read of a Kubernetes object of any kind.
type object struct {
	Kind     string
	Metadata struct{ Name string }
	Spec     struct {
		Selector     map[string]any
		MinAvailable int
		Template     struct {
			Metadata struct{ Labels map[string]any }
			Spec     podSpec
		}
		Ingress    []struct{ From []any } // of a NetworkPolicy
		SecretName string                 // of a Certificate
		URIs       []string
	}
}

type podSpec struct {
	InitContainers, Containers []container
	NodeSelector               map[string]string
	Volumes                    []volume
	TopologySpreadConstraints  []struct{ LabelSelector selector }
}

type selector struct {
	MatchLabels      map[string]any
	MatchExpressions []struct {
		Key, Operator string
		Values        []any
	}
}

// matches knows the operators In and NotIn.
func (s selector) matches(labels map[string]any) bool {
	all := true
	for label, value := range s.MatchLabels {
		all = all && labels[label] == value
	}
	for _, e := range s.MatchExpressions {
		all = all && slices.Contains(e.Values, labels[e.Key]) == (e.Operator == "In")
	}
	return all
}

type container struct {
	Name, WorkingDir string
	Args             []string
	Env              []struct {
		Name, Value string
		ValueFrom   *struct{ SecretKeyRef struct{ Name, Key string } }
	}
	VolumeMounts                  []struct{ Name, MountPath string }
	ReadinessProbe, LivenessProbe struct{ HTTPGet struct{ Path string } }
}

type volume struct {
	Name      string
	Secret    *source
	Projected struct {
		Sources []struct{ Secret, ConfigMap *source }
	}
}

type source struct {
	Name, SecretName string
	Items            []struct{ Key, Path string }
}

func (v volume) sources() (all []*source) {
	if v.Secret != nil {
		all = append(all, &source{Name: v.Secret.SecretName})
	}
	for _, s := range v.Projected.Sources {
		all = append(all, cmp.Or(s.Secret, s.ConfigMap))
	}
	return all
}

// inChartTools runs the go command in the module that pins Helm. The first run builds it, so it has no deadline.
func inChartTools(input []byte, args ...string) ([]byte, error) {
	cmd := exec.Command("go", args...)
	cmd.Dir, cmd.Stdin, cmd.Stderr = "../../deploy/helm/validate", bytes.NewReader(input), new(bytes.Buffer)
	cmd.Env = append(os.Environ(), "GOWORK=off")
	out, err := cmd.Output()
	if err != nil {
		return nil, fmt.Errorf("go %s: %w\n%s%s", strings.Join(args, " "), err, out, cmd.Stderr)
	}
	return out, nil
}

func helm(command, flags string) ([]byte, error) {
	return inChartTools(nil, strings.Fields("tool helm "+command+" ../keelwright "+flags)...)
}

func validate(t *testing.T, manifests []byte) (objects []object) {
	t.Helper()
	out, err := inChartTools(manifests, "run", ".")
	if err == nil {
		err = json.Unmarshal(out, &objects)
	}
	if err != nil {
		t.Fatal(err)
	}
	return objects
}

func render(t *testing.T, flags string) []object {
	t.Helper()
	manifests, err := helm("template kw", flags)
	if err != nil {
		t.Fatal(err)
	}
	return validate(t, manifests)
}

// A kubelet runs the containers of rendered pods as local processes. Volumes become folders, and a
// pod's ports become free ones on loopback. It has no images, names, users or network policies.
type kubelet struct {
	shell
	objects   []object
	stored    map[string]map[string][]byte // Secrets and ConfigMaps, by name and key
	addresses map[string]string            // by pod and port, as in kw-acceptor-0:7400
}

func newKubelet(t *testing.T, objects []object) *kubelet {
	return &kubelet{newShell(t), objects, map[string]map[string][]byte{}, map[string]string{}}
}

func (k *kubelet) address(podAndPort string) string {
	if k.addresses[podAndPort] == "" {
		k.addresses[podAndPort] = freeAddress()
	}
	return k.addresses[podAndPort]
}

func (k *kubelet) group(g, size int) string {
	var members []string
	for id := 16 * g; id < 16*g+size; id++ {
		members = append(members, k.address(fmt.Sprintf("kw-acceptor-%d:7400", id)))
	}
	return strings.Join(members, ",")
}

func (k *kubelet) store(name, key string, value []byte) {
	if k.stored[name] == nil {
		k.stored[name] = map[string][]byte{}
	}
	k.stored[name][key] = value
}

func (k *kubelet) storeFile(name, key, path string) {
	k.store(name, key, must(os.ReadFile(filepath.Join(k.dir, path))))
}

func (k *kubelet) spec(pod string) podSpec {
	i := slices.IndexFunc(k.objects, func(o object) bool { return o.Metadata.Name == pod && o.Spec.Template.Spec.Containers != nil })
	if i < 0 {
		k.Fatalf("no pod is called %s", pod)
	}
	return k.objects[i].Spec.Template.Spec
}

func (k *kubelet) folder(pod, volume string) string { return filepath.Join(k.dir, pod, volume) }

// sync brings a pod's Secrets and ConfigMaps up to date as Kubernetes does: each file is a link through
// ..data, which is a link that is swapped, and the old files are then removed.
func (k *kubelet) sync(pod string) {
	check := func(err error) {
		if err != nil && !os.IsExist(err) {
			k.Fatal(err)
		}
	}
	for _, v := range k.spec(pod).Volumes {
		dir, files := k.folder(pod, v.Name), map[string][]byte{}
		for _, s := range v.sources() {
			if k.stored[s.Name] == nil {
				k.Fatalf("%s mounts %s, which does not exist", pod, s.Name)
			} else if s.Items == nil {
				maps.Copy(files, k.stored[s.Name])
			}
			for _, item := range s.Items {
				files[item.Path] = k.stored[s.Name][item.Key]
			}
		}
		if len(files) == 0 {
			continue
		}
		check(os.MkdirAll(dir, 0o700))
		old, _ := os.Readlink(dir + "/..data")
		version := must(os.MkdirTemp(dir, "..version"))
		for name, content := range files {
			check(os.WriteFile(version+"/"+name, content, 0o440))
			check(os.Symlink("..data/"+name, dir+"/"+name))
		}
		check(os.Symlink(version, dir+"/..data_tmp"))
		check(os.Rename(dir+"/..data_tmp", dir+"/..data"))
		check(os.RemoveAll(old))
	}
}

// prepare returns a command as it would run in a container. With no arguments, it is the container's own.
func (k *kubelet) prepare(pod, name string, args ...string) (*exec.Cmd, container) {
	spec := k.spec(pod)
	all := slices.Concat(spec.InitContainers, spec.Containers)
	c := all[slices.IndexFunc(all, func(c container) bool { return c.Name == name })]
	var local []string
	for _, m := range c.VolumeMounts {
		local = append(local, m.MountPath, k.folder(pod, m.Name))
		if err := os.MkdirAll(k.folder(pod, m.Name), 0o700); err != nil {
			k.Fatal(err)
		}
	}
	for _, port := range []string{":7400", ":7401", ":7480"} {
		local = append(local, "="+port, "="+k.address(pod+port), "=127.0.0.1"+port, "="+k.address(pod+port))
	}
	localize, cmd := strings.NewReplacer(local...).Replace, k.command("")
	if args == nil {
		args = c.Args
	}
	for _, arg := range args {
		cmd.Args = append(cmd.Args, localize(arg))
	}
	for _, e := range c.Env {
		if from := e.ValueFrom; from != nil {
			e.Value = string(k.stored[from.SecretKeyRef.Name][from.SecretKeyRef.Key])
		}
		cmd.Env = append(cmd.Env, e.Name+"="+localize(e.Value))
	}
	cmd.Dir = cmp.Or(localize(c.WorkingDir), k.dir)
	return cmd, c
}

func (k *kubelet) run(pod, container string) *exec.Cmd {
	k.sync(pod)
	cmd, _ := k.prepare(pod, container)
	if err := cmd.Start(); err != nil {
		k.Fatal(err)
	}
	k.Cleanup(func() {
		if cmd.ProcessState == nil {
			k.terminate(cmd)
		}
	})
	return cmd
}

// awaitReady waits until an acceptor passes both of its probes.
func (k *kubelet) awaitReady(pod string) {
	_, c := k.prepare(pod, "acceptor")
	for _, path := range []string{c.LivenessProbe.HTTPGet.Path, c.ReadinessProbe.HTTPGet.Path} {
		k.get("http://"+k.address(pod+":7401")+path, 200, "ok")
	}
}

// exec repeats a command in the admin's pod until it prints want.
func (k *kubelet) exec(line, want string) {
	k.Helper()
	var last []byte
	for k.ctx.Err() == nil {
		cmd, _ := k.prepare("kw-admin", "admin", strings.Fields(line)...)
		cmd.Stderr = nil
		if out, _ := cmd.CombinedOutput(); bytes.Contains(out, []byte(want)) {
			return
		} else if len(out) > 0 {
			last = out
		}
	}
	k.Fatalf("in the admin's pod, keelwright %s never printed %q:\n%s", line, want, last)
}
