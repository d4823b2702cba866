package kafkapub

import (
	"context"
	"errors"
	"fmt"
	"strconv"

	"github.com/twmb/franz-go/pkg/kerr"
	"github.com/twmb/franz-go/pkg/kgo"
	"github.com/twmb/franz-go/pkg/kmsg"
)

// A Durability says why an event that Kafka has acknowledged is safe, so that the relay may delete it. As it is
// shipped, Kafka acknowledges an event that is only in one broker's memory. Both choices require
// unclean.leader.election.enable=false and cleanup.policy=delete, and are checked against each topic.
// See journal/durable-events.md.
type Durability int

const (
	// Flushed requires flush.messages=1. An event then survives a power cut at every broker.
	Flushed Durability = iota + 1

	// Replicated requires at least two replicas, and min.insync.replicas of at least two, and saves the wait for
	// their disks. An event can be lost if a broker loses power before it has flushed and the other brokers with the
	// event fail too. Choose it only if the brokers are in different zones, and you accept that.
	Replicated
)

const (
	flushMessages   = "flush.messages"
	minInSync       = "min.insync.replicas"
	uncleanElection = "unclean.leader.election.enable"
	cleanupPolicy   = "cleanup.policy"
)

// check refuses a topic for a setting that the broker does not report, as it does for a wrong one.
func (d Durability) check(ctx context.Context, client *kgo.Client, topic string) error {
	if d != Flushed && d != Replicated {
		return errors.New("nothing was sent: give kafkapub.New either kafkapub.Flushed or kafkapub.Replicated")
	}
	if client.OptValue(kgo.RequiredAcks) != kgo.AllISRAcks() {
		return errors.New("the Kafka client does not wait for all in-sync replicas: make it with kgo.RequiredAcks(kgo.AllISRAcks())")
	}
	replicas, err := fewestReplicas(ctx, client, topic)
	if err != nil {
		return fmt.Errorf("asking for the topic's replicas: %w", err)
	}
	settings, err := settingsOf(ctx, client, topic)
	if err != nil {
		return fmt.Errorf("asking for the topic's settings, which needs the right to DescribeConfigs: %w", err)
	}
	inSync, _ := strconv.Atoi(settings[minInSync])
	var remedy string
	switch {
	case d == Flushed && settings[flushMessages] != "1":
		remedy = "set " + flushMessages + "=1"
	case d == Replicated && min(replicas, inSync) < 2:
		remedy = "give it at least two replicas, and set " + minInSync + "=2"
	case settings[uncleanElection] != "false":
		remedy = "set " + uncleanElection + "=false"
	case settings[cleanupPolicy] != "delete": // compaction keeps only a key's last event, and the key is only for order
		remedy = "set " + cleanupPolicy + "=delete"
	default:
		return nil
	}
	return fmt.Errorf("nothing was sent, since the topic %s could lose an event that it has acknowledged: %s", topic, remedy)
}

// fewestReplicas also creates the topic, if the client would have done so with its first record.
func fewestReplicas(ctx context.Context, client *kgo.Client, topic string) (fewest int, err error) {
	request := kmsg.NewPtrMetadataRequest()
	request.Topics = []kmsg.MetadataRequestTopic{{Topic: &topic}}
	request.AllowAutoTopicCreation = client.OptValue(kgo.AllowAutoTopicCreation) == true
	response, err := request.RequestWith(ctx, client)
	if err != nil {
		return 0, err
	}
	for _, t := range response.Topics {
		err = errors.Join(err, kerr.ErrorForCode(t.ErrorCode))
		for i, partition := range t.Partitions {
			if i == 0 || len(partition.Replicas) < fewest {
				fewest = len(partition.Replicas)
			}
		}
	}
	return fewest, err
}

func settingsOf(ctx context.Context, client *kgo.Client, topic string) (map[string]string, error) {
	request := kmsg.NewPtrDescribeConfigsRequest()
	request.Resources = []kmsg.DescribeConfigsRequestResource{{
		ResourceType: kmsg.ConfigResourceTypeTopic, ResourceName: topic,
		ConfigNames: []string{flushMessages, minInSync, uncleanElection, cleanupPolicy},
	}}
	response, err := request.RequestWith(ctx, client)
	if err != nil {
		return nil, err
	}
	settings := map[string]string{}
	for _, resource := range response.Resources {
		err = errors.Join(err, kerr.ErrorForCode(resource.ErrorCode))
		for _, config := range resource.Configs {
			if config.Value != nil {
				settings[config.Name] = *config.Value
			}
		}
	}
	return settings, err
}
