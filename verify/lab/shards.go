package lab

import (
	"errors"

	"github.com/keelwright/keelwright/verify/lab/child"
	"github.com/keelwright/keelwright/verify/lab/history"
	"github.com/keelwright/keelwright/verify/lab/scenario"
)

// countShards records any rows that moves have lost or doubled. It leaves out a service whose shards are on several machines.
func (r *run) countShards() error {
	dirs := map[history.Service][]string{}
	for _, p := range r.each(scenario.Service) {
		if service := history.Service(p.Services[0]).Whole(); p.Shard {
			dirs[service] = append(dirs[service], p.Dir)
		}
	}
	if len(dirs) == 0 {
		return nil
	}
	recorder, err := history.Create(r.live, storeRecording+"shards")
	if err != nil {
		return err
	}
	for service, shards := range dirs {
		if len(shards) == r.scenario.MostShards() {
			err = errors.Join(err, child.RecordStock(service, shards, recorder))
		}
	}
	return errors.Join(err, recorder.Close())
}
