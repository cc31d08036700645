import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Instant;
import java.util.Date;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.ReentrantLock;

/** The Java server of background.rs. */
public class Server {
    public static void main(String[] arguments) throws Exception {
        var cache = new Socket("127.0.0.1", 6379);
        var provider = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
        var request = HttpRequest.newBuilder(URI.create("http://pay.test/")).build();
        var listener = new ServerSocket(80);
        var lock = new ReentrantLock();
        lock.lock();
        while (true) {
            var client = listener.accept();
            for (int command; (command = client.getInputStream().read()) >= 0; ) {
                if (command == 't') {
                    writeLine(client, String.valueOf(Instant.now().toEpochMilli()));
                } else if (command == 'w') {
                    lock.newCondition().awaitUntil(new Date(System.currentTimeMillis() + 50));
                    writeLine(client, "expired");
                } else {
                    writeLine(client, "accepted");
                    int sleepCount = Character.isDigit(command) ? command - '0' : 0;
                    CompletableFuture.runAsync(() -> sleepRepeatedly(sleepCount))
                            .thenRunAsync(() -> incrementCounter(cache))
                            .thenCompose(unused -> provider.sendAsync(request, HttpResponse.BodyHandlers.discarding()))
                            .thenRunAsync(() -> writeLine(client, "finished"));
                }
            }
        }
    }

    private static void sleepRepeatedly(int sleepCount) {
        try {
            for (int index = 0; index < sleepCount; index++) {
                Thread.sleep(700);
            }
        } catch (InterruptedException error) {
            throw new IllegalStateException(error);
        }
    }

    private static void incrementCounter(Socket cache) {
        writeLine(cache, "INCR jobs");
        try {
            cache.getInputStream().read(new byte[64]);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }

    private static void writeLine(Socket socket, String line) {
        try {
            socket.getOutputStream().write((line + "\n").getBytes());
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
    }
}
