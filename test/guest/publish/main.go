// Command publish sends one NodePublishVolumeRequest to a CSI socket, as the kubelet would.
//
//	publish SOCKET JSON
package main

import (
	"context"
	"log"
	"os"

	spec "github.com/container-storage-interface/spec/lib/go/csi"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/encoding/protojson"
)

func main() {
	if len(os.Args) != 3 {
		log.Fatal("usage: publish SOCKET JSON")
	}
	if err := publishVolume(os.Args[1], os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func publishVolume(socketPath, requestText string) error {
	request := &spec.NodePublishVolumeRequest{}
	if err := protojson.Unmarshal([]byte(requestText), request); err != nil {
		return err
	}
	connection, err := grpc.NewClient("unix://"+socketPath, grpc.WithTransportCredentials(insecure.NewCredentials()))
	if err != nil {
		return err
	}
	defer connection.Close()
	_, err = spec.NewNodeClient(connection).NodePublishVolume(context.Background(), request)
	return err
}
