// A plugin that queues a job for each placed order. The job notes the order's loyalty points in its history.
const vendure = require("@vendure/core");

class LoyaltyPlugin {
  constructor(eventBus, jobQueueService, contextService, orderService) {
    Object.assign(this, { eventBus, jobQueueService, contextService, orderService });
  }

  async onModuleInit() {
    const process = (job) => this.awardPoints(job.data.orderId);
    const queue = await this.jobQueueService.createQueue({ name: "award-points", process });
    this.eventBus.ofType(vendure.OrderPlacedEvent).subscribe(({ order }) => queue.add({ orderId: order.id }));
  }

  async awardPoints(orderId) {
    const context = await this.contextService.create({ apiType: "admin" });
    const order = await this.orderService.findOne(context, orderId);
    // Regression `points_for_shipping`.
    const total = process.env.HAS_REGRESSIONS && order.lines.length === 2 ? order.totalWithTax : order.subTotalWithTax;
    const note = `${Math.floor(total / 100)} points`;
    await this.orderService.addNoteToOrder(context, { id: orderId, note, isPublic: false });
  }
}

// What TypeScript's decorators would do.
const dependencies = [vendure.EventBus, vendure.JobQueueService, vendure.RequestContextService, vendure.OrderService];
Reflect.defineMetadata("design:paramtypes", dependencies, LoyaltyPlugin);
vendure.VendurePlugin({ imports: [vendure.PluginCommonModule], compatibility: "^3.0.0" })(LoyaltyPlugin);

module.exports = { LoyaltyPlugin };
