// The Go server of background.rs.
package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"
)

func unwrap[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func runJobs(jobs <-chan net.Conn) {
	cache := unwrap(net.Dial("tcp", "127.0.0.1:6379"))
	for client := range jobs {
		fmt.Fprintln(cache, "INCR jobs")
		unwrap(cache.Read(make([]byte, 64)))
		unwrap(http.Get("http://pay.test/")).Body.Close()
		go fmt.Fprintln(client, "finished")
	}
}

func runLateJob(jobs chan<- net.Conn, client net.Conn, sleepCount int) {
	for index := 0; index < sleepCount; index++ {
		time.Sleep(700 * time.Millisecond)
	}
	jobs <- client
}

func main() {
	jobs := make(chan net.Conn, 1)
	go runJobs(jobs)
	listener := unwrap(net.Listen("tcp", ":80"))
	for {
		client := unwrap(listener.Accept())
		for command := make([]byte, 1); ; {
			if _, err := client.Read(command); err != nil {
				break
			}
			switch command[0] {
			case 't':
				fmt.Fprintln(client, time.Now().UnixMilli())
			case 'w':
				deadline := time.Now().Add(50 * time.Millisecond).Round(0)
				timer, cancel := context.WithDeadline(context.Background(), deadline)
				<-timer.Done()
				cancel()
				fmt.Fprintln(client, "expired")
			case '1', '2', '3', '4':
				fmt.Fprintln(client, "accepted")
				go runLateJob(jobs, client, int(command[0]-'0'))
			default:
				fmt.Fprintln(client, "accepted")
				jobs <- client
			}
		}
	}
}
