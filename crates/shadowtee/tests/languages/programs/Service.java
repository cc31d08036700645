import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.zaxxer.hikari.HikariConfig;
import com.zaxxer.hikari.HikariDataSource;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ProxySelector;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.UUID;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;

/**
 * A checkout that uses the JDK's HTTP client, JDBC and a HikariCP pool. The providers' SDKs and
 * OpenTelemetry are not in Debian, so it makes their calls and propagates baggage itself.
 */
public class Service {
    private static final String PAYMENTS_URL = "https://api.stripe.test/v1/payment_intents";
    private static final String MESSAGES_URL =
            "https://api.twilio.test/2010-04-01/Accounts/AC00000000000000000000000000000001/Messages.json";

    private final HttpClient client;
    private final HikariDataSource pool;

    private Service() {
        var builder = HttpClient.newBuilder();
        if (System.getenv("HTTPS_PROXY") != null) {
            var proxy = URI.create(System.getenv("HTTPS_PROXY"));
            builder.proxy(ProxySelector.of(new InetSocketAddress(proxy.getHost(), proxy.getPort())));
        }
        client = builder.build();
        var config = new HikariConfig();
        config.setJdbcUrl(System.getenv("JDBC_URL"));
        config.setMaximumPoolSize(4);
        pool = new HikariDataSource(config);
    }

    public static void main(String[] arguments) throws IOException {
        var service = new Service();
        var server = HttpServer.create(new InetSocketAddress(8080), 64);
        server.createContext("/", service::handleRequest);
        server.setExecutor(Executors.newCachedThreadPool());
        server.start();
    }

    private static String findField(String json, String name) {
        var matcher = Pattern.compile("\"" + name + "\": ?\"?([^\",}]+)").matcher(json);
        return matcher.results().findFirst().orElseThrow().group(1);
    }

    /** Sends a GET if {@code form} is null. Retries once after status 503. */
    private String callProvider(String url, String form, String baggage) throws Exception {
        var request = HttpRequest.newBuilder(URI.create(url)).header("baggage", baggage);
        if (form != null) {
            request.header("content-type", "application/x-www-form-urlencoded")
                    .header("idempotency-key", UUID.randomUUID().toString())
                    .POST(HttpRequest.BodyPublishers.ofString(form));
        }
        var response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() == 503) {
            response = client.send(request.build(), HttpResponse.BodyHandlers.ofString());
        }
        if (response.statusCode() >= 300) {
            throw new IOException(response.body());
        }
        return response.body();
    }

    private String createOrder(String order, String baggage) throws Exception {
        var parameters = "amount=" + findField(order, "amount") + "&currency=gbp";
        var payment = findField(callProvider(PAYMENTS_URL, parameters, baggage), "id");
        if (System.getenv("IS_FAULTY") != null) {
            callProvider(PAYMENTS_URL, parameters, baggage);
        }
        var statuses = new ArrayList<String>();
        while (!statuses.contains("succeeded")) {
            statuses.add(findField(callProvider(PAYMENTS_URL + "/" + payment, null, baggage), "status"));
        }
        var phone = findField(order, "phone");
        try (var connection = pool.getConnection();
                var insert = connection.prepareStatement("INSERT INTO orders (payment, phone) VALUES (?, ?)")) {
            insert.setString(1, payment);
            insert.setString(2, phone);
            insert.execute();
        }
        var form = "Body=Paid&From=%2B447700900999&To=" + URLEncoder.encode(phone, StandardCharsets.UTF_8);
        var message = findField(callProvider(MESSAGES_URL, form, baggage), "sid");
        return "{\"payment\": \"%s\", \"statuses\": [\"%s\"], \"message\": \"%s\"}"
                .formatted(payment, String.join("\", \"", statuses), message);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        var status = 502;
        var result = "{}";
        try {
            var order = new String(exchange.getRequestBody().readAllBytes(), StandardCharsets.UTF_8);
            result = createOrder(order, exchange.getRequestHeaders().getFirst("baggage"));
            status = 201;
        } catch (Exception error) {
            System.err.println(error);
        }
        var body = result.getBytes(StandardCharsets.UTF_8);
        exchange.getResponseHeaders().add("content-type", "application/json");
        exchange.sendResponseHeaders(status, body.length);
        try (var output = exchange.getResponseBody()) {
            output.write(body);
        }
    }
}
